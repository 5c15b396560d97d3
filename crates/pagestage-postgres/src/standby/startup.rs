//! Starts a standby as a crash recovery from the leased LSN. It admits queries at the end of that.

use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage::Replayer;
use pagestage_client::StoreClient;
use pagestage_pgdata::state_file::{self, RunState};
use pagestage_pgdata::{Control, FollowedHistory, FollowedRun, Snapshot, StoredControl, layout};
use pagestage_proto::{DatabaseHistory, Lsn, PAGE_SIZE};
use pgrx::pg_sys::{ControlFileData, XLogLongPageHeaderData, XLogRecord};
use pgrx::prelude::*;

use crate::error::{Error, PathContext, Result};
use crate::recovery::startup::{DataDirectory, open_wal_files};
use crate::recovery::{redo, replay};
use crate::shared::interrupt::handle_interrupts;
use crate::shared::state::Phase;
use crate::shared::store_client::{create_client, retry_on_timeout};
use crate::shared::{control_file, node, read_only};
use crate::standby::delay::{self, StartingBase};
use crate::standby::{promotion, reset};
use crate::storage::{disks, tablespace};
use crate::wal::scan::WalSummary;
use crate::{ffi, wal};

const BASE_COPY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub fn begin_standby(control_file: &mut ControlFileData) -> Result<()> {
    let node = node::get_node();
    let mut state = RunState::read(Path::new(""))?;
    if !state.is_standby {
        return Err(Error::NotStandby);
    }
    reset::install_hooks();
    // SAFETY: has no preconditions. After a crash, the postmaster starts the service only then.
    unsafe { ffi::SendPostmasterSignal(ffi::PMSIGNAL_RECOVERY_STARTED) };
    node::wait_for_phase(Phase::BaseLeased)?;
    let attachment = read_only::get_attachment()?;
    let (mut client, base_lsn) = (create_client()?, attachment.get_statistics().base_lsn);
    let (database, starting_base) = (node.config.database, StartingBase::load(node));
    let snapshot = retry_on_timeout(|| {
        let lsn = match starting_base {
            StartingBase::Replayed => client.get_latest_lsn(database)?,
            _ => base_lsn,
        };
        delay::read_snapshot(&mut client, database, lsn)
    })?;
    let control = get_control(&snapshot, control_file.system_identifier)?;
    // A promotion that has written the control page replays all WAL.
    let is_delayed = starting_base != StartingBase::Latest && control.run_id != state.next_run_id;
    if is_delayed && starting_base == StartingBase::Expired {
        return Err(Error::DelayLost("its lease in the store has expired"));
    }
    let history = retry_on_timeout(|| Ok(client.confirm_lsn(database, snapshot.lsn)?))?;
    let has_lost_history = !FollowedHistory::read(Path::new(""))?.is_continued_by(&history);
    if snapshot.lsn < state.checkpoint_lsn && !has_lost_history {
        return Err(Error::RunMismatch(snapshot.database));
    }

    let state_directory = Path::new(state_file::DIRECTORY);
    let has_checksums = control_file.data_checksum_version != 0;
    let outdated_path = disks::find_outdated_directory()?;
    if let Some(path) = &outdated_path {
        log!("pagestage: directory {path:?} is not from the standby's last restartpoint");
    }
    let has_mixed_files =
        pagestage_pgdata::is_incomplete(state_directory) || outdated_path.is_some();
    let mut wal = DataDirectory::open(control_file)?.wal;
    let store_wal_end = retry_on_timeout(|| Ok(snapshot.find_wal_end(&mut client)?))?;
    let stored_positions = control.wal_start..store_wal_end;
    let mut followed_run = FollowedRun::read(Path::new(""))?;
    let required_position = get_required_position(control_file, &wal);
    let has_diverged = has_lost_history
        || followed_run
            .is_some_and(|run| !run.is_continued_by(&control, store_wal_end, required_position));
    if has_diverged {
        log!(
            "pagestage: the store has lost WAL that the standby may have received, or no longer lists its run"
        );
    }
    let current_run = FollowedRun {
        run_id: control.run_id,
        min_position: store_wal_end,
    };
    let current_history = FollowedHistory {
        id: history.get_id(),
        last_lsn: None,
    };
    if is_delayed && !has_diverged && !has_mixed_files && wal.end < control.wal_start {
        current_run.write(Path::new(""))?;
        current_history.write(Path::new(""))?;
        wal = fetch_reclaimed_wal(
            control_file,
            &history,
            base_lsn..=snapshot.lsn,
            control.wal_start,
        )?;
    }
    if has_mixed_files
        || has_diverged
        || wal.end < control.wal_start
        || !retry_on_timeout(|| {
            is_wal_stored(
                &mut client,
                &snapshot,
                &stored_positions,
                control_file,
                &wal,
            )
        })?
        || (control.base_copy).is_some_and(|copy| copy.has_checksums != has_checksums)
    {
        if is_delayed {
            return Err(Error::DelayLost(
                "it must continue from the store's base copy",
            ));
        }
        if control.base_copy.is_none() {
            reset_after_base_copy(&mut client, control.system_id)?;
        }
        log!("pagestage: the standby is too far behind, and continues from the store's base copy");
        // The first start with stamps may lack a disk, which the refresh would not fill.
        // A base copy without its WAL is not consistent.
        if !has_mixed_files && wal.end > control_file.checkPoint {
            tablespace::databases::check_databases(&wal)?;
        }
        retry_on_timeout(|| {
            Ok(pagestage_pgdata::refresh_data_directory(
                &mut client,
                &snapshot,
                &tablespace::get_version_name(),
            )?)
        })?;
        *control_file = control_file::read_control_file()?.1;
        node.set_tablespace(tablespace::read_oid()?);
        wal = DataDirectory::open(control_file)?.wal;
        followed_run = None;
        state.checkpoint_lsn = snapshot.lsn;
        state.write(Path::new(""))?;
    }
    current_history.write(Path::new(""))?;
    if followed_run.is_none_or(|run| run.run_id != control.run_id) {
        current_run.write(Path::new(""))?;
    }
    let mut directory = DataDirectory {
        control_file,
        state,
        wal,
        client,
    };
    if store_wal_end > directory.wal.end {
        directory.fetch_wal(&snapshot, store_wal_end)?;
    }
    pagestage_pgdata::mark_complete(state_directory)?;
    directory.check_local_files()?;
    disks::accept_directories()?;
    tablespace::check_new_locations(&directory.wal)?;
    if control.run_id == state.next_run_id {
        promotion::recover_as_primary(state, store_wal_end)?;
    }

    // The pages at the base can depend on all WAL that the store had there.
    let (mut wal, timeline) = (directory.wal, control_file.checkPointCopy.ThisTimeLineID);
    let (mut live_position, mut replayed_end) = (wal.last_record_end, 0);
    if is_delayed {
        let client = &mut directory.client;
        let base_wal_end = retry_on_timeout(|| {
            Ok(delay::read_snapshot(client, database, base_lsn)?.find_wal_end(client)?)
        })?;
        let redo_position = control_file.checkPointCopy.redo;
        let base_wal =
            wal::scan::scan_range(open_wal_files(control_file), redo_position..base_wal_end)?;
        // The later records are replayed like those that have yet to arrive.
        (wal.relations, wal.stored_position) = (base_wal.relations, base_wal.stored_position);
        (live_position, replayed_end) = (base_wal.last_record_end, control_file.minRecoveryPoint);
    }
    (
        control_file.minRecoveryPoint,
        control_file.minRecoveryPointTLI,
    ) = (live_position.max(replayed_end), timeline);
    let replayer = Replayer::start(attachment, |number| !layout::is_hidden(number))?;
    replay::begin_replay(replayer, live_position);
    node.header
        .receiver
        .fetched_lsn
        .store(snapshot.lsn.0, SeqCst);
    node.header.timeline.store(timeline, SeqCst);
    node.header
        .receiver
        .received_end
        .store(store_wal_end, SeqCst);
    node.enter_phase(Phase::Following);
    redo::prepare_redo(wal)
}

/// Fetches the WAL before `wal_start` from the states in `lsns`, which a lease keeps readable.
fn fetch_reclaimed_wal(
    control_file: &ControlFileData,
    history: &DatabaseHistory,
    lsns: RangeInclusive<Lsn>,
    wal_start: u64,
) -> Result<WalSummary> {
    let (mut directory, mut client) = (DataDirectory::open(control_file)?, create_client()?);
    let database = node::get_node().config.database;
    while directory.wal.end < wal_start {
        let (snapshot, wal_end) = retry_on_timeout(|| {
            let lsn = delay::find_last_lsn(history, lsns.clone(), |lsn| {
                let control = pagestage_pgdata::read_control(&mut client, database, lsn)?;
                Ok(control.is_some_and(|control| control.wal_start <= directory.wal.end))
            })?;
            let snapshot = delay::read_snapshot(&mut client, database, lsn)?;
            let wal_end = snapshot.find_wal_end(&mut client)?;
            Ok((snapshot, wal_end))
        })?;
        // After `pg_resetwal`, no state continues the WAL.
        if wal_end <= directory.wal.end {
            break;
        }
        directory.fetch_wal(&snapshot, wal_end)?;
    }
    Ok(directory.wal)
}

/// Returns the position up to which the local files can depend on the WAL.
fn get_required_position(control_file: &ControlFileData, wal: &WalSummary) -> u64 {
    // A power loss can remove replayed records from `pg_wal`.
    match control_file.minRecoveryPoint > wal.last_record_end {
        true => control_file.minRecoveryPoint,
        false => wal.last_record.end,
    }
}

/// Returns whether the store has the standby's last record. Two histories can have equal records, so
/// this is only the best check for a standby of an earlier release, which has no [`FollowedRun`].
fn is_wal_stored(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    stored_positions: &Range<u64>,
    control_file: &ControlFileData,
    wal: &WalSummary,
) -> Result<bool> {
    if wal.last_record.is_empty() {
        return Ok(true);
    }
    let positions = wal.last_record.start.max(stored_positions.start)..wal.last_record.end;
    if positions.is_empty() {
        // The store has reclaimed that record, so only its successor can confirm it.
        return Ok(wal.required_lsn <= snapshot.lsn
            && read_previous_position(client, snapshot, stored_positions.start)?
                == Some(wal.last_record.start));
    }
    let mut is_stored = positions.end <= stored_positions.end && wal.required_lsn <= snapshot.lsn;
    if is_stored {
        let (mut files, mut local_page) = (open_wal_files(control_file), [0; PAGE_SIZE]);
        snapshot.read_wal(client, positions.clone(), |position, bytes| {
            for (start, page) in (position..).step_by(PAGE_SIZE).zip(bytes.chunks(PAGE_SIZE)) {
                (files.read_at(start, &mut local_page))
                    .with_path("read a segment in", wal::files::DIRECTORY)?;
                let offsets = positions.start.saturating_sub(start) as usize
                    ..PAGE_SIZE.min((positions.end - start) as usize);
                is_stored &= page[offsets.clone()] == local_page[offsets];
            }
            Ok(())
        })?;
    }
    if !is_stored {
        log!("pagestage: the store has lost WAL that the standby has received");
    }
    Ok(is_stored)
}

/// Returns the position of the predecessor of a segment's first record, or `None` if the segment
/// continues a record.
fn read_previous_position(
    client: &mut StoreClient,
    snapshot: &Snapshot,
    segment_start: u64,
) -> Result<Option<u64>> {
    let mut previous_position = None;
    snapshot.read_wal(client, segment_start..segment_start + 1, |_, page| {
        let record_bytes = &page[size_of::<XLogLongPageHeaderData>()..];
        // SAFETY: both structures fit into the page, and consist of integers.
        let (header, record) = unsafe {
            (
                (page.as_ptr().cast::<XLogLongPageHeaderData>()).read_unaligned(),
                record_bytes.as_ptr().cast::<XLogRecord>().read_unaligned(),
            )
        };
        previous_position = (header.std.xlp_rem_len == 0).then_some(record.xl_prev);
        Ok(())
    })?;
    Ok(previous_position)
}

/// Waits until the store has a base copy, and resets the server, so that it leases that state.
fn reset_after_base_copy(client: &mut StoreClient, system_id: u64) -> Result<Infallible> {
    log!("pagestage: the standby is too far behind, and waits until the store has a base copy");
    let database = node::get_node().config.database;
    loop {
        let latest = retry_on_timeout(|| Ok(Snapshot::read_latest(client, database)?))?;
        if get_control(&latest, system_id)?.base_copy.is_some() {
            reset::reset_server();
            return Err(Error::ServiceFailed);
        }
        std::thread::sleep(BASE_COPY_CHECK_INTERVAL);
        handle_interrupts();
    }
}

/// Fails unless `snapshot` is of the server with `system_id`.
pub(super) fn get_control(snapshot: &Snapshot, system_id: u64) -> Result<Control> {
    match snapshot.control {
        StoredControl::Current(control) if control.system_id == system_id => Ok(control),
        StoredControl::Current(_) => Err(Error::ForeignDatabase(snapshot.database)),
        _ => Err(pagestage_pgdata::Error::NoBaseCopy(snapshot.database).into()),
    }
}
