//! Keeps the page cache across a clean shutdown, for the relations that the store shows unchanged (L9).

use std::collections::HashSet;
use std::error::Error;

use pagestage_client::StoreClient;
use pagestage_proto::{DatabaseId, HistoryId, LogId, LogIdentity, Lsn, RelationId};
use serde::{Deserialize, Serialize};

use super::{Core, SHUTDOWN_FLUSH_TIMEOUT};
use crate::Persistence;
use crate::page_cache::ForkId;

/// After more records than this, listing them would delay the start, and little would be unchanged.
const MAX_LISTED_RECORDS: u64 = 1 << 14;

/// The cause of an empty cache, which is only logged.
type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The states of the store from which the saved hashes are.
#[derive(Serialize, Deserialize)]
struct SavedPosition {
    log: LogId,
    history: HistoryId,
    /// The hashes reflect every record up to this one.
    first_lsn: Lsn,
    /// They reflect no record after this one, which is durable.
    last_lsn: Lsn,
}

impl SavedPosition {
    /// Fails unless the log of `identity` has every record that the hashes reflect (R13, R14).
    fn check_ancestry(&self, database: DatabaseId, identity: &LogIdentity) -> Result<()> {
        if identity.id != self.log {
            return Err("it is from another database".into());
        }
        identity.history.check_id(database, self.history)?;
        Ok((identity.history).check_lsn(database, self.last_lsn, identity.last_lsn)?)
    }

    fn count_later_records(&self, identity: &LogIdentity) -> u64 {
        let gaps = identity.history.skipped_lsns.iter();
        let later_gaps = gaps.filter(|lsns| lsns.start > self.first_lsn);
        let skipped_count = later_gaps.map(|lsns| lsns.end.0 - lsns.start.0).sum();
        (identity.last_lsn.0 - self.first_lsn.0).saturating_sub(skipped_count)
    }
}

impl Core {
    /// Returns whether the cache's files must stay. Other processes may still be writing.
    pub(super) fn save_cache(&self, client: &mut StoreClient) -> bool {
        (self.write_snapshot(client))
            .inspect_err(|error| tracing::warn!(%error, "the page cache is not saved"))
            .unwrap_or(false)
    }

    fn write_snapshot(&self, client: &mut StoreClient) -> Result<bool> {
        let (node, database) = (&self.node, self.node.config.database);
        // L2: each write up to this LSN has erased its old hash by now.
        let first_lsn = node.log.get_last_lsn();
        let Some(snapshot) = node.page_cache.take_snapshot() else {
            return Ok(false);
        };
        let last_lsn = node.log.get_last_lsn();
        (node.log).wait_until_durable(last_lsn, SHUTDOWN_FLUSH_TIMEOUT)?;
        let identity = client.identify_log(database)?;
        let position = SavedPosition {
            log: identity.id,
            history: identity.history.get_id(),
            first_lsn,
            last_lsn,
        };
        position.check_ancestry(database, &identity)?;
        node.page_cache.write_snapshot(&snapshot, &position)?;
        Ok(true)
    }

    /// Follows the attach and the catalog's rebuild, and precedes the first record of the new epoch.
    pub(super) fn restore_cache(&self) {
        match self.restore_snapshot() {
            Ok(None) => {}
            Ok(Some(page_count)) => tracing::info!(page_count, "the saved page cache is restored"),
            Err(cause) => tracing::info!(%cause, "the saved page cache is discarded"),
        }
    }

    fn restore_snapshot(&self) -> Result<Option<u64>> {
        let node = &self.node;
        let Some((position, snapshot)) = node.page_cache.consume_snapshot()? else {
            return Ok(None);
        };
        let changed_relations = self.list_changed_relations(&position)?;
        let get_block_count = |ForkId { relation, fork }| match node.find_live(relation) {
            Ok((index, Persistence::Permanent)) if !changed_relations.contains(&relation) => {
                Some(node.catalog.get_entry(index).get_size(fork).unwrap_or(0))
            }
            _ => None,
        };
        Ok(Some(
            node.page_cache.restore_snapshot(snapshot, get_block_count),
        ))
    }

    /// A host's own start may have written records too, so the log need not end at `position`.
    fn list_changed_relations(&self, position: &SavedPosition) -> Result<HashSet<RelationId>> {
        let (mut client, database) = (self.create_client(), self.node.config.database);
        // The attach has fenced all other writers, so this covers every record before the new epoch.
        let identity = client.identify_log(database)?;
        position.check_ancestry(database, &identity)?;
        let record_count = position.count_later_records(&identity);
        if record_count > MAX_LISTED_RECORDS {
            return Err(format!("the store has {record_count} later records").into());
        }
        let changes = client.list_changes(database, position.first_lsn, identity.last_lsn)?;
        Ok(changes.into_iter().map(|change| change.relation).collect())
    }
}
