//! Adds the final state of the store, as every replica reports it, to the history.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage::Error;
use pagestage_client::bulk::{BulkError, BulkPool};
use pagestage_client::{Route, StoreClient};
use pagestage_cluster::load_client_config;
use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::extent_format::ExtentHeader;
use pagestage_proto::{
    BlockNumber, BuildId, BuildOutcome, DatabaseId, Fork, MAX_READ_BLOCKS, ReadPoint, RelationId,
    RelationNumber, Request, Response, StoreError, StoreNodeId, ZoneMap,
};

use super::{CheckReport, Property, retry_until_timeout};
use crate::history::{Event, Operation, Output, Recorder};
use crate::load::list_relation_numbers;
use crate::load::reader::StoreReader;

const REPLICA_COUNT: usize = 3;
/// The store keeps the outcomes of 10,000 builds by default.
const MAX_QUERIED_BUILDS: usize = 9_000;
/// The newest builds that are read again at their commit LSN, even if they have been replaced.
const MAX_REREAD_BUILDS: usize = 100;
/// Time after which a request starts over with a fresh list of replicas.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The model judges the answers later. This only reports those that the store does not give.
pub fn read_final_state(
    cluster_directory: &Path,
    history_directory: &Path,
    databases: &BTreeMap<DatabaseId, Vec<&Event>>,
    timeout: Duration,
    report: &mut CheckReport,
) -> Result<()> {
    let mut client = StoreClient::new(&load_client_config(cluster_directory)?)?;
    client.set_timeout(Some(REQUEST_TIMEOUT));
    let mut store = StoreReader {
        client,
        recorder: Recorder::create(history_directory, "final-reads", false)?,
    };
    for (&database, events) in databases {
        if let Err(error) = read_database(&mut store, database, events, timeout, report) {
            report.add_violation(
                Property::Liveness,
                format!("database {database}, after {timeout:?}: {error:#}"),
            );
            // Each further database could take the whole timeout too.
            break;
        }
    }
    Ok(())
}

fn read_database(
    store: &mut StoreReader,
    database: DatabaseId,
    events: &[&Event],
    timeout: Duration,
    report: &mut CheckReport,
) -> Result<()> {
    // This includes builds whose builder died before it learned their identifiers.
    retry_until_timeout(timeout, || {
        let builds = store.client.list_builds(database)?;
        let is_from_load = |number| list_relation_numbers().contains(&number);
        let running = builds.iter().find(|status| {
            status.outcome == BuildOutcome::Running && status.relation.is_some_and(is_from_load)
        });
        ensure!(running.is_none(), "a build is still running: {running:?}");
        Ok(())
    })?;
    let builds =
        events
            .iter()
            .rev()
            .filter_map(|event| match (&event.operation, event.get_output()?) {
                (Operation::Begin(..), Output::Created(relation)) => Some(*relation),
                _ => None,
            });
    let builds = Vec::from_iter(builds);
    for (index, &relation) in builds.iter().take(MAX_QUERIED_BUILDS).enumerate() {
        retry_until_timeout(timeout, || {
            read_build(store, database, relation, index < MAX_REREAD_BUILDS)
        })
        .with_context(|| format!("cannot read the build of relation {relation}"))?;
    }
    for number in list_relation_numbers() {
        let extent_count = retry_until_timeout(timeout, || {
            read_from_all_replicas(store, database, number, &builds)
        })
        .with_context(|| format!("cannot read relation {number}"))?;
        report.add_count("rewritten_extents_checked", extent_count);
    }
    Ok(())
}

fn read_build(
    store: &mut StoreReader,
    database: DatabaseId,
    relation: RelationId,
    must_read_pages: bool,
) -> Result<()> {
    let outcome = store.get_build_outcome(database, relation)?;
    ensure!(outcome != BuildOutcome::Running, "it is still running");
    match outcome {
        BuildOutcome::Committed { commit_lsn, .. } if must_read_pages => {
            match store.read_relation(database, relation.number, ReadPoint::At(commit_lsn), None) {
                Ok(_) | Err(Error::Store(StoreError::HistoryReclaimed { .. })) => Ok(()),
                Err(error) => Err(error.into()),
            }
        }
        BuildOutcome::Aborted(_) => Ok(store.probe_build(database, relation)?),
        _ => Ok(()),
    }
}

/// Returns the number of the relation's rewritten extents.
fn read_from_all_replicas(
    store: &mut StoreReader,
    database: DatabaseId,
    number: RelationNumber,
    builds: &[RelationId],
) -> Result<usize> {
    let (latest_lsn, found) = store.read_relation(database, number, ReadPoint::Latest, None)?;
    let build = found.filter(|info| builds.contains(&info.relation));
    let replicas = store.list_replicas(database)?;
    ensure!(
        replicas.len() >= REPLICA_COUNT,
        "the database has only the replicas {replicas:?}"
    );
    for replica in replicas {
        // R5: a live relation stays readable at its commit LSN.
        for lsn in std::iter::once(latest_lsn).chain(build.map(|info| info.created_lsn)) {
            store
                .read_relation(database, number, ReadPoint::At(lsn), Some(replica))
                .with_context(|| format!("store node {replica} at LSN {lsn}"))?;
        }
    }
    build.map_or(Ok(()), |info| {
        check_extent_copies(
            &mut store.client,
            BuildId {
                database,
                generation: info.relation.generation,
            },
        )
    })?;
    found.map_or(Ok(0), |info| {
        check_rewritten_copies(&mut store.client, database, info.relation)
    })
}

/// Requires three readable copies of each newest rewritten extent (R10), and returns their number.
fn check_rewritten_copies(
    client: &mut StoreClient,
    database: DatabaseId,
    relation: RelationId,
) -> Result<usize> {
    let zones = ZoneMap::new(&client.get_cluster_map()?.members);
    let mut extents = Vec::new();
    for fork in Fork::ALL {
        let request = Request::ListExtents {
            database,
            relation,
            fork,
            block: BlockNumber(0),
        };
        if let Response::Extents(listed) = client.send_request(Route::Leader(database), &request)? {
            extents.extend(listed);
        }
    }
    extents.retain(|extent| extent.id.build.generation.is_rewrite());
    for extent in &extents {
        let mut holders = extent.holders.clone();
        holders.retain(|holder| is_readable(client, *holder, &extent.into()));
        ensure!(
            zones.count_domains(&holders) >= REPLICA_COUNT,
            "{extent:?} is readable only on {holders:?}"
        );
    }
    Ok(extents.len())
}

fn is_readable(client: &mut StoreClient, node: StoreNodeId, header: &ExtentHeader) -> bool {
    let request = Request::ReadExtent {
        extent: header.id,
        digest: header.digest,
        first_block: header.first_block,
        block_count: header.block_count.min(MAX_READ_BLOCKS),
    };
    client.send_request(Route::Nodes(&[node]), &request).is_ok()
}

/// Requires that repair has restored three readable copies of each extent of `build`, in distinct
/// failure domains (R2, R7, R11).
fn check_extent_copies(client: &mut StoreClient, build: BuildId) -> Result<()> {
    let pool = BulkPool::new(client.connector().clone());
    let mut holders = BTreeMap::<u32, Vec<StoreNodeId>>::new();
    let members = client.get_cluster_map()?.members;
    let zones = ZoneMap::new(&members);
    for member in members {
        let headers = match pool.call(&member, &BulkRequest::ListExtents(build), REQUEST_TIMEOUT) {
            Ok(BulkResponse::Extents(headers)) => headers,
            // Only the database's writer and an administrator may list its extents.
            Err(BulkError::Store(StoreError::PermissionDenied { .. })) => return Ok(()),
            // The copies of a lost member must have been rebuilt on the others.
            _ => continue,
        };
        for header in headers {
            holders
                .entry(header.id.sequence)
                .or_default()
                .extend(is_readable(client, member.id, &header).then_some(member.id));
        }
    }
    holders.retain(|_, nodes| zones.count_domains(nodes) < REPLICA_COUNT);
    ensure!(
        holders.is_empty(),
        "extents of build {build} have too few holders: {holders:?}"
    );
    Ok(())
}
