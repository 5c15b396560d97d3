//! Keeps a base copy and the configuration files in the store, and reclaims older WAL (W3).
//!
//! It runs on a thread of the service, which must not call into the server.

use std::io::{self, Write};
use std::mem::offset_of;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use pagestage::{RelationKind, StorageManager};
use pagestage_pgdata::archive::{self, CONTROL_FILE, Configuration, ServerPaths};
use pagestage_pgdata::layout::{
    self, BASE_COPY_RELATIONS, CONFIGURATION_RELATIONS, CONTROL_RELATION, WAL_RELATION_BYTES,
};
use pagestage_pgdata::{Archive, BaseCopy, Control, StoredControl, TablespaceMapping};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, RelationId, RelationNumber};
use pgrx::pg_sys::{self, ControlFileData, DBState};
use pgrx::prelude::*;

use crate::admission;
use crate::error::{Error, PathContext, Result};
use crate::node::{self, Flag, Node};

/// Catalog entries beyond `pagestage.max_relations`, so that a full catalog cannot stop the WAL.
pub const RESERVED_RELATION_COUNT: u32 = 16_384;

/// A new copy is due after this much WAL even if the files are larger, or the reserve would run out.
const MAX_WAL_BYTES_PER_COPY: u64 = RESERVED_RELATION_COUNT as u64 / 4 * WAL_RELATION_BYTES;

const STARTUP_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(30);

/// An archive has at most this much in the node's log, ahead of a commit.
const BATCH_BYTES: usize = 32 * PAGE_SIZE;

/// Discards a base copy in progress. Redo of the last record would copy a directory, which that
/// base copy might contain in a later state.
#[pg_guard]
pub unsafe extern "C-unwind" fn record_file_copy() {
    // SAFETY: reads a process-local variable.
    require_redo_position(unsafe { pg_sys::XactLastRecEnd });
}

/// Discards the base copies in progress or to come whose redo would start before `position`.
pub fn require_redo_position(position: u64) {
    (node::get_node().header.min_redo_position).fetch_max(position, SeqCst);
}

pub struct BaseCopier {
    node: &'static Node,
    manager: StorageManager,
    paths: ServerPaths,
    control_relation: RelationId,
    control: Control,
    stored_configuration: Option<Configuration>,
    is_copy_outdated: bool,
}

impl BaseCopier {
    /// Fails unless the control page is still the one that this start has written.
    pub fn open(node: &'static Node, paths: ServerPaths) -> Result<Self> {
        let manager = StorageManager::attach(&node.region, node.config)?;
        let mismatch = || Error::RunMismatch(node.config.database);
        let control_relation = (manager.lookup_relation(CONTROL_RELATION)?)
            .ok_or_else(mismatch)?
            .relation;
        let mut page = [0; PAGE_SIZE];
        manager.read(
            control_relation,
            Fork::MAIN,
            BlockNumber(0),
            &mut [&mut page],
        )?;
        match StoredControl::decode(&page)? {
            StoredControl::Current(control)
                if control.run_id.0 == node.header.run_id.load(SeqCst) =>
            {
                Ok(Self {
                    node,
                    manager,
                    paths,
                    control_relation,
                    control,
                    stored_configuration: None,
                    is_copy_outdated: false,
                })
            }
            _ => Err(mismatch()),
        }
    }

    /// Runs until the node stops. The server accepts connections once the store can restore it.
    pub fn run(mut self) {
        while !self.node.has_flag(Flag::StartupComplete) {
            thread::sleep(STARTUP_CHECK_INTERVAL);
        }
        // The mappings of another restore must name this server's locations, not the original's.
        let has_moved = || {
            Ok(TablespaceMapping::read(Path::new(""))?.is_some_and(|mapping| !mapping.is_empty()))
        };
        let result = has_moved().and_then(|has_moved| {
            self.is_copy_outdated = has_moved || self.node.has_flag(Flag::SettingsLowered);
            if !has_moved {
                TablespaceMapping::remove(Path::new(""))?;
            }
            self.update_copies()
        });
        if let Err(error) = result.and_then(|()| self.drop_unused_relations()) {
            tracing::error!(%error, "could not store the base copy");
            return self.node.set_flag(Flag::ServiceFailed);
        }
        self.node.set_flag(Flag::BaseCopyStored);
        while self.manager.check_health().is_ok() {
            thread::sleep(CHECK_INTERVAL);
            if let Err(error) = self.update_copies()
                && self.manager.check_health().is_ok()
            {
                tracing::warn!(%error, "could not renew the base copy; the store keeps the WAL");
                thread::sleep(RETRY_DELAY);
            }
        }
    }

    fn update_copies(&mut self) -> Result<()> {
        let configuration = Configuration::read(&self.paths)?;
        if self.stored_configuration.as_ref() != Some(&configuration) {
            let previous = self.control.configuration;
            let archive = self.store_archive(CONFIGURATION_RELATIONS, previous, |output| {
                configuration.pack(output)
            })?;
            self.write_control(Control {
                configuration: Some(archive),
                ..self.control
            })?;
            self.stored_configuration = Some(configuration);
        }
        let (bytes, control_file) = read_control_file()?;
        let redo_position = control_file.checkPointCopy.redo;
        // Copying then costs no more than the WAL does, and a restore replays no more than it copies.
        let is_due = self.control.base_copy.is_none_or(|copy| {
            redo_position
                >= copy.redo_position + copy.archive.file_bytes.min(MAX_WAL_BYTES_PER_COPY)
        });
        let is_valid = || redo_position >= self.node.header.min_redo_position.load(SeqCst);
        // With the state of a shutdown, a restored server would replay nothing.
        if !(is_due || self.is_copy_outdated)
            || !is_valid()
            || control_file.state != DBState::DB_IN_PRODUCTION
        {
            return Ok(());
        }
        let previous = self.control.base_copy.map(|copy| copy.archive);
        let archive = self.store_archive(BASE_COPY_RELATIONS, previous, |output| {
            pagestage_fault::hit("postgres.base_copy.started");
            archive::pack_base_copy(&self.paths, &bytes, output)
        })?;
        pagestage_fault::hit("postgres.base_copy.written");
        if !is_valid() {
            return self.drop_unused_relations();
        }
        // The files depend on all WAL up to now (W1).
        self.node.header.wal.wait_until_shipped(&self.manager)?;
        self.write_control(Control {
            wal_start: layout::align_down(redo_position, control_file.xlog_seg_size.into()),
            base_copy: Some(BaseCopy {
                archive,
                redo_position,
                has_checksums: control_file.data_checksum_version != 0,
            }),
            ..self.control
        })?;
        if std::mem::take(&mut self.is_copy_outdated) {
            // Until the checkpoint after a promotion, redo meets the previous primary's locations.
            TablespaceMapping::remove(Path::new(""))?;
        }
        Ok(())
    }

    /// Stores the output of `pack` in the one of `numbers` that `previous` does not use.
    fn store_archive(
        &self,
        numbers: [RelationNumber; 2],
        previous: Option<Archive>,
        pack: impl FnOnce(&mut ArchiveWriter<'_>) -> pagestage_pgdata::Result<u64>,
    ) -> Result<Archive> {
        let number =
            numbers[usize::from(previous.is_some_and(|archive| archive.number == numbers[0]))];
        if let Some(incomplete) = self.manager.lookup_relation(number)? {
            self.manager.drop_relation(incomplete.relation)?;
        }
        let mut writer = ArchiveWriter {
            manager: &self.manager,
            relation: self.manager.create(number, RelationKind::Provisional)?,
            buffer: Vec::with_capacity(BATCH_BYTES),
            stored_bytes: 0,
        };
        let file_bytes = pack(&mut writer)?;
        writer.store_buffer()?;
        Ok(Archive {
            number,
            compressed_bytes: writer.stored_bytes,
            file_bytes,
        })
    }

    fn write_control(&mut self, control: Control) -> Result<()> {
        admission::wait_for_headroom(&self.manager)?;
        (self.manager).write(
            self.control_relation,
            Fork::MAIN,
            BlockNumber(0),
            &[&control.encode()],
        )?;
        self.control = control;
        pagestage_fault::hit("postgres.base_copy.control_written");
        self.drop_unused_relations()?;
        self.manager.flush_log()?;
        self.node.header.base_redo_position.store(
            control.base_copy.map_or(0, |copy| copy.redo_position),
            SeqCst,
        );
        Ok(())
    }

    /// The drops follow the control page in the log, so no restore can need their relations.
    fn drop_unused_relations(&self) -> Result<()> {
        let archives = [
            self.control.base_copy.map(|copy| copy.archive),
            self.control.configuration,
        ];
        for descriptor in self.manager.list_relations()? {
            let number = descriptor.relation.number;
            let is_used = !layout::is_hidden(number)
                || number == CONTROL_RELATION
                || archives
                    .iter()
                    .flatten()
                    .any(|archive| archive.number == number)
                || layout::get_wal_range(number)
                    .is_some_and(|range| range.end > self.control.wal_start);
            if !is_used {
                self.manager.drop_relation(descriptor.relation)?;
            }
        }
        Ok(())
    }
}

/// Returns the file's bytes and their meaning. A read that overlaps a write is repeated.
pub fn read_control_file() -> Result<(Vec<u8>, ControlFileData)> {
    for _ in 0..100 {
        let bytes = std::fs::read(CONTROL_FILE).with_path("read", CONTROL_FILE)?;
        if let Some(fields) = bytes.get(..size_of::<ControlFileData>())
            && let (covered, checksum) = fields.split_at(offset_of!(ControlFileData, crc))
            && checksum.starts_with(&crc32c::crc32c(covered).to_ne_bytes())
        {
            // SAFETY: the checksum shows that the server wrote these bytes from such a struct.
            let control_file =
                unsafe { fields.as_ptr().cast::<ControlFileData>().read_unaligned() };
            return Ok((bytes, control_file));
        }
        thread::sleep(Duration::from_millis(10));
    }
    Err(pagestage_pgdata::Error::UnknownFormat(format!("file {CONTROL_FILE:?}")).into())
}

/// Appends bytes to a relation.
struct ArchiveWriter<'a> {
    manager: &'a StorageManager,
    relation: RelationId,
    buffer: Vec<u8>,
    stored_bytes: u64,
}

impl ArchiveWriter<'_> {
    /// Only the last call may have a partial page.
    fn store_buffer(&mut self) -> pagestage::Result<()> {
        let block = BlockNumber((self.stored_bytes / PAGE_SIZE as u64) as u32);
        self.stored_bytes += self.buffer.len() as u64;
        self.buffer
            .resize(self.buffer.len().next_multiple_of(PAGE_SIZE), 0);
        admission::wait_for_headroom(self.manager)?;
        let pages = Vec::from_iter(self.buffer.as_chunks().0);
        self.manager
            .extend(self.relation, Fork::MAIN, block, &pages)?;
        self.buffer.clear();
        self.manager.flush_log().map(drop)
    }
}

impl Write for ArchiveWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == BATCH_BYTES {
            self.store_buffer().map_err(io::Error::other)?;
        }
        let length = bytes.len().min(BATCH_BYTES - self.buffer.len());
        self.buffer.extend(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
