//! Keeps a start from taking a prepared transaction without its state file for a crashed one (W16).

use std::collections::BTreeSet;
use std::path::Path;

use pagestage_pgdata::renewal::parse_state_path;
use pagestage_pgdata::{page_lsns, state_file};

use crate::error::{Error, Result};
use crate::storage::resolve;

/// It is in [`page_lsns::DIRECTORY`], because a start forgets it on the same occasions.
const PATH: &str = "pagestage/page-lsns/prepared-xids";
const STATE_DIRECTORY: &str = "pg_twophase";

fn read_saved_xids() -> Result<BTreeSet<u32>> {
    let numbers = state_file::read_number_list(Path::new(PATH))?;
    Ok((numbers.into_iter().flatten().map(|xid| xid as u32)).collect())
}

fn list_state_files() -> Result<BTreeSet<u32>> {
    let names = state_file::list_directory(STATE_DIRECTORY)?;
    let parse_name = |name| parse_state_path(&Path::new(STATE_DIRECTORY).join(name));
    Ok(names.iter().filter_map(parse_name).collect())
}

/// Follows a checkpoint's writes of state files. Only an outcome removes a transaction from the list.
pub fn save_xids() -> Result<()> {
    if !Path::new(page_lsns::DIRECTORY).exists() {
        return Ok(());
    }
    let saved_xids = read_saved_xids()?;
    let mut xids = &saved_xids | &list_state_files()?;
    xids.retain(|&xid| resolve::is_pending(xid.into()));
    if xids == saved_xids {
        return Ok(());
    }
    let numbers = Vec::from_iter(xids.into_iter().map(u64::from));
    match state_file::write_numbers(Path::new(PATH), &numbers).map_err(Error::from) {
        // The earlier list stays valid, so a full disk fails no checkpoint.
        Err(error) if error.is_disk_full() => Ok(()),
        result => result,
    }
}

/// Follows redo, and precedes the removal of what crashed transactions have written.
pub fn check_state_files() -> Result<()> {
    check_pending_xids(|xid| resolve::is_prepared(xid.into()))
}

/// Precedes the fence of the primary. The WAL that remains to be replayed ends `ended_xids`.
pub fn check_before_promotion(ended_xids: &BTreeSet<u32>) -> Result<()> {
    check_pending_xids(|xid| ended_xids.contains(&xid))
}

fn check_pending_xids(is_file_unnecessary: impl Fn(u32) -> bool) -> Result<()> {
    let xids_without_file = &read_saved_xids()? - &list_state_files()?;
    let is_lost = |&xid: &u32| resolve::is_pending(xid.into()) && !is_file_unnecessary(xid);
    match xids_without_file.into_iter().find(is_lost) {
        Some(xid) => Err(Error::StateFileMissing(xid)),
        None => Ok(()),
    }
}
