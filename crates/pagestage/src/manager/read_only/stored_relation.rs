//! How the writer's host names a relation in the log that read-only nodes replay.

use pagestage_proto::{Lsn, RelationId};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, StorageManager};

/// A relation whose creation the store had at some LSN. Its absence at a later one is therefore a
/// drop, also after the store has reclaimed it (W4).
///
/// Only [`StorageManager::confirm_relations`] makes one. The host serializes it into each record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRelation {
    relation: RelationId,
    stored_lsn: Lsn,
}

impl StoredRelation {
    pub fn get_relation(self) -> RelationId {
        self.relation
    }

    pub fn get_stored_lsn(self) -> Lsn {
        self.stored_lsn
    }
}

impl StorageManager {
    /// Calls [`Self::flush_log`] once, and returns the names of `relations` for the host's log. A
    /// build need not have committed. Every change that this node has made so far must precede,
    /// in that log, the records with these names.
    pub fn confirm_relations(&self, relations: &[RelationId]) -> Result<Vec<StoredRelation>> {
        self.inner.wait_for_admission()?;
        // Before the flush, which does not cover a relation that is created during it.
        if let Some(relation) = (relations.iter()).find(|id| !self.inner.was_allocated(**id)) {
            return Err(Error::RelationNotFound(*relation));
        }
        let stored_lsn = self.flush_log()?;
        Ok(Vec::from_iter(relations.iter().map(|&relation| {
            StoredRelation {
                relation,
                stored_lsn,
            }
        })))
    }
}
