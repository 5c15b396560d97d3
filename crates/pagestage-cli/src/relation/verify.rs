//! `relation verify`.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::{Digest, Fork, PAGE_SIZE, PageRange, ReadPoint, StoreNodeId, hash_page};
use serde_json::json;

use super::SnapshotSelector;
use super::scan::{count_pages, scan_ranges};
use crate::output::{Report, format_page_count};

#[derive(clap::Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    selector: SnapshotSelector,
    /// Also read the relation through each replica, and compare the results
    #[arg(long)]
    all_replicas: bool,
}

pub fn verify_relation(arguments: &VerifyArguments) -> Result<Report> {
    let (mut client, snapshot) = arguments.selector.resolve_snapshot("verify")?;
    let (database, lsn) = (snapshot.database, snapshot.lsn);
    let mut replicas = Vec::new();
    if arguments.all_replicas {
        replicas = client
            .fetch_current_cluster_map()?
            .placements
            .remove(&database)
            .with_context(|| format!("database {database} has no replicas"))?;
    }
    // A replica that moves during the scan is removed, so those that remain were compared in full.
    let replicas = Mutex::new(replicas);
    let ranges = Fork::ALL.map(|fork| snapshot.list_ranges(fork)).concat();
    // The digest of a relation is the wrapping sum of the digests of its ranges.
    let digest = AtomicU64::new(0);
    scan_ranges(
        &client,
        snapshot.lease.as_ref(),
        &ranges,
        "verifying",
        |client, range, buffer| {
            let range_digest = verify_range(client, range, snapshot.at, &replicas, buffer)
                .with_context(|| {
                    let last_block = range.first_block.0 + (range.block_count - 1);
                    format!(
                        "cannot verify blocks {} to {last_block} of fork {}",
                        range.first_block, range.fork
                    )
                })?;
            digest.fetch_add(range_digest.0, Ordering::Relaxed);
            Ok(())
        },
    )?;

    let replicas = replicas.into_inner().expect("no thread panicked");
    ensure!(
        !arguments.all_replicas || !replicas.is_empty(),
        "all replicas of database {database} moved during the comparison; repeat it"
    );
    let (page_count, digest) = (
        count_pages(&snapshot.info),
        format!("{:016x}", digest.into_inner()),
    );
    let mut text = format!(
        "Verified {} at LSN {lsn}; digest {digest}",
        format_page_count(page_count)
    );
    if arguments.all_replicas {
        text += &format!("; {} replicas agree", replicas.len());
    }
    Ok(Report::new(
        text,
        json!({"lsn": lsn, "page_count": page_count, "digest": digest, "compared_replicas": replicas}),
    ))
}

/// The client checks each page against the hash that its writer computed (R4).
fn verify_range(
    client: &mut StoreClient,
    range: PageRange,
    at: ReadPoint,
    replicas: &Mutex<Vec<StoreNodeId>>,
    buffer: &mut [u8],
) -> Result<Digest> {
    let compute_digest = |pages: &[u8]| {
        Digest::from_range(
            range.fork,
            range.first_block,
            pages.chunks_exact(PAGE_SIZE).map(hash_page),
        )
    };
    client.read_pages(range, at, buffer)?;
    let digest = compute_digest(buffer);
    let lock_replicas = || replicas.lock().expect("no thread panicked");
    let current_replicas = lock_replicas().clone();
    for replica in current_replicas {
        let result = client.read_from_replica(replica, range, at, buffer);
        if let Err(ClientError::Timeout { .. }) = result
            && (client
                .fetch_current_cluster_map()?
                .placements
                .get(&range.database))
            .is_some_and(|placement| !placement.contains(&replica))
        {
            lock_replicas().retain(|node| *node != replica);
            continue;
        }
        result.with_context(|| format!("cannot read from store-{replica}"))?;
        ensure!(
            compute_digest(buffer) == digest,
            "store-{replica} returned pages that differ from those of another replica"
        );
    }
    Ok(digest)
}
