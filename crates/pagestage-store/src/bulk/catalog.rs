//! The retained builds of the node's replicas, listed again only after a replica has changed (R18).

use std::cmp::Reverse;
use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::bulk::{BUILD_BUCKET_COUNT, Disposition, DispositionQuery, DispositionReport};
use pagestage_proto::{BuildId, DatabaseId, Generation, HistoryId, Manifest};
use parking_lot::Mutex;

use super::BulkNode;
use crate::database::BuildExtents;

pub(super) fn get_bucket(generation: Generation) -> usize {
    generation.0 as usize % BUILD_BUCKET_COUNT
}

/// The retained and the prepared builds of one replica at one time.
pub(super) struct BuildCatalog {
    /// Ordered by generation.
    pub builds: Vec<(BuildId, Arc<Manifest>)>,
    bucket_digests: Vec<u64>,
    digest: u64,
}

impl BuildCatalog {
    /// `builds` must be ordered by generation.
    pub fn new(builds: Vec<(BuildId, Arc<Manifest>)>) -> Self {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let mut bucket_digests = vec![0_u64; BUILD_BUCKET_COUNT];
        for (build, manifest) in &builds {
            let digest = &mut bucket_digests[get_bucket(build.generation)];
            *digest = hasher.hash_one((*digest, build.generation.0, manifest.extents.len()));
        }
        Self {
            builds,
            digest: hasher.hash_one(&bucket_digests),
            bucket_digests,
        }
    }

    /// Answers `query`. `get_extents` returns the replica's current state, which can be newer.
    ///
    /// A build is reported as committed only as this catalog has it, so any later change of that
    /// answer changes the digests. The answer of a lagging replica is safe.
    pub fn build_report(
        &self,
        query: &DispositionQuery,
        history: HistoryId,
        get_extents: impl Fn(Generation) -> Option<BuildExtents>,
    ) -> Option<DispositionReport> {
        let get_disposition = |generation: &Generation| {
            let position =
                (self.builds).binary_search_by_key(generation, |(build, _)| build.generation);
            Some(match (get_extents(*generation)?, position) {
                (BuildExtents::Reclaimable, _) => Disposition::Reclaimable,
                (BuildExtents::Retained(_), Ok(index)) => Disposition::Committed {
                    extent_count: Reverse(self.builds[index].1.extents.len()),
                },
                _ => Disposition::Undecided,
            })
        };
        let is_known = query.known_digest == Some(self.digest);
        Some(DispositionReport {
            history,
            digest: self.digest,
            bucket_digests: if is_known {
                Vec::new()
            } else {
                self.bucket_digests.clone()
            },
            dispositions: query
                .generations
                .iter()
                .map(get_disposition)
                .collect::<Option<_>>()?,
        })
    }
}

#[derive(Clone)]
struct CacheEntry {
    state_version: (HistoryId, u64),
    list_time: Instant,
    catalog: Arc<BuildCatalog>,
}

#[derive(Default)]
pub(super) struct CatalogCache(Mutex<HashMap<DatabaseId, CacheEntry>>);

/// Returns a catalog that is current or at most `max_age` old, unless the node has no replica out of
/// quarantine. It stays the same `Arc` until a build or a manifest changes.
pub(super) fn get_catalog(
    node: &BulkNode,
    database: DatabaseId,
    max_age: Duration,
) -> Option<Arc<BuildCatalog>> {
    // The version is read first, so a concurrent change causes another listing.
    let (state_version, list_time) = (node.cluster.get_state_version(database)?, Instant::now());
    let previous = node.catalogs.0.lock().get(&database).cloned();
    let previous = previous.filter(|entry| entry.state_version.0 == state_version.0);
    if let Some(entry) = &previous
        && (entry.state_version == state_version || entry.list_time.elapsed() < max_age)
    {
        return Some(entry.catalog.clone());
    }
    let mut builds = node.cluster.list_retained_builds(database);
    builds.sort_by_key(|(build, _)| build.generation);
    let catalog = (previous.map(|entry| entry.catalog))
        .filter(|catalog| catalog.builds == builds)
        .unwrap_or_else(|| Arc::new(BuildCatalog::new(builds)));
    let entry = CacheEntry {
        state_version,
        list_time,
        catalog: catalog.clone(),
    };
    node.catalogs.0.lock().insert(database, entry);
    Some(catalog)
}

/// Frees the catalogs of replicas that the node no longer has.
pub(super) fn remove_unused_catalogs(node: &BulkNode) {
    let mut databases = Vec::from_iter(node.catalogs.0.lock().keys().copied());
    databases.retain(|database| node.cluster.get_state_version(*database).is_none());
    (node.catalogs.0.lock()).retain(|database, _| !databases.contains(database));
}

/// Returns `None` unless the node has a replica that is out of quarantine and keeps its history meanwhile.
pub(super) fn answer_query(node: &BulkNode, query: &DispositionQuery) -> Option<DispositionReport> {
    let database = query.database;
    let (history, _) = node.cluster.get_state_version(database)?;
    // Every holder asks once per interval, and a busy replica changes between any two of them.
    let catalog = get_catalog(node, database, node.config.maintenance_interval / 2)?;
    catalog.build_report(query, history, |generation| {
        let (served_history, extents) = (node.cluster).get_build_extents(BuildId {
            database,
            generation,
        })?;
        (served_history == history).then_some(extents)
    })
}
