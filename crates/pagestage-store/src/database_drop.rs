//! The listing and the drop of a database (R16).
//!
//! A drop seals the database's log, and then removes its placement. Each node deletes its replica and its
//! extents when its metadata has that record.

use std::time::Instant;

use pagestage_consensus::{DropRecord, MetadataCommand};
use pagestage_proto::{DatabaseId, DatabaseStatus, Epoch, StoreError};

use crate::database::{Command, SEALING_WRITER};
use crate::database_replica::DatabaseReplica;
use crate::groups::Groups;

impl Groups {
    pub(crate) fn get_database_status(
        &self,
        database: DatabaseId,
        deadline: Instant,
    ) -> Result<DatabaseStatus, StoreError> {
        let replica = self.find_replica(database, deadline)?;
        replica.group.wait_for_read_barrier(deadline)?;
        let mut status = self.summarize_database(&replica);
        status.writer = replica.find_live_writer()?.filter(|_| !status.is_sealed);
        Ok(status)
    }

    /// Must precede each attach that may be the database's first.
    pub(crate) fn prepare_first_attach(
        &self,
        replica: &DatabaseReplica,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        self.remove_database_founders(replica, deadline)?;
        self.wait_for_current_metadata(deadline)?;
        if let Some(record) = self.metadata.get_state().drop_records.get(&replica.id) {
            let command = Command::ContinueNumbers(record.used_numbers);
            replica.group.execute_command(&command, deadline)?;
        }
        Ok(())
    }

    pub(crate) fn drop_database(
        &self,
        database: DatabaseId,
        expected_epoch: Epoch,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let replica = self.find_replica(database, deadline)?;
        if !replica.database.is_sealed() {
            if replica.database.get_writer().is_none() {
                self.prepare_first_attach(&replica, deadline)?;
            }
            // Like any attach without force, it fails while another writer's lease is live.
            replica.attach_writer(SEALING_WRITER, 0, false, expected_epoch, deadline)?;
        }
        self.complete_drop(&replica, deadline)
    }

    /// Records the drop of a sealed database in the metadata. Its leader repeats this until it succeeds.
    pub(crate) fn complete_drop(
        &self,
        replica: &DatabaseReplica,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        // A history that an override has ended may have a seal that the current one lacks (R13).
        replica.group.wait_for_read_barrier(deadline)?;
        pagestage_fault::hit("store.drop.sealed");
        let command = MetadataCommand::DropDatabase {
            database: replica.id,
            record: DropRecord {
                history: replica.group.history.get_id(),
                used_numbers: replica.database.get_used_numbers(),
            },
        };
        self.change_metadata(&command, deadline)
    }
}
