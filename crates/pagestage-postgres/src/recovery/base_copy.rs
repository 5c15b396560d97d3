//! Keeps a base copy and the configuration files in the store, and reclaims older WAL (W3).
//!
//! It runs on two threads of the service, which must not call into the server.

pub mod recovery_settings;
pub mod verification;

use std::ffi::{CStr, OsStr};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use pagestage::{RelationKind, SpaceDemand, StorageManager};
use pagestage_pgdata::archive::ServerPaths;
use pagestage_pgdata::layout::{
    BASE_COPY_RELATIONS, CONFIGURATION_RELATIONS, CONTROL_RELATION, WAL_RELATION_BYTES,
};
use pagestage_pgdata::{
    Archive, BaseCopy, Configuration, Control, StoredControl, TablespaceMapping, archive, layout,
};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, RelationId, RelationNumber};
use pgrx::pg_sys;
use pgrx::pg_sys::DBState;
use pgrx::prelude::*;

use self::verification::Verification;
use crate::error::{Error, PathContext, Result};
use crate::shared::control_file::read_control_file;
use crate::shared::node::{self, Node, require_redo_position};
use crate::shared::settings::RESERVED_RELATION_COUNT;
use crate::shared::state::{Flag, Phase};
use crate::storage::tablespace::databases::{check_databases, check_tablespace_links};
use crate::storage::tablespace::locations::{
    has_foreign_base_copy, list_moved_tablespaces, mark_base_copy_own, save_link,
};
use crate::storage::{disks, tablespace};
use crate::wal::scan::WalSummary;
use crate::wal::{self, admission};

/// A new copy is due after this much WAL even if the files are larger, or the reserve would run out.
const MAX_WAL_BYTES_PER_COPY: u64 = RESERVED_RELATION_COUNT as u64 / 4 * WAL_RELATION_BYTES;

const STARTUP_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(30);
const RETRY_DELAY_FACTOR: u32 = 4;

/// An archive has at most this much in the node's log, ahead of a commit.
const BATCH_BYTES: usize = 32 * PAGE_SIZE;

/// Discards a base copy in progress. Redo of the last record would copy a directory, which that
/// base copy might contain in a later state.
#[pg_guard]
pub unsafe extern "C-unwind" fn record_file_copy() {
    // SAFETY: reads a process-local variable.
    require_redo_position(unsafe { pg_sys::XactLastRecEnd });
}

pub struct BaseCopier {
    node: &'static Node,
    manager: StorageManager,
    paths: Arc<ServerPaths>,
    control_relation: RelationId,
    /// The page as last written. The lock keeps the writes in the order of the changes.
    control: Arc<Mutex<Control>>,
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
                let copier = Self {
                    node,
                    manager,
                    paths: Arc::new(paths),
                    control_relation,
                    control: Arc::new(Mutex::new(control)),
                };
                copier.publish_redo_position(control);
                Ok(copier)
            }
            _ => Err(mismatch()),
        }
    }

    fn lock_control(&self) -> MutexGuard<'_, Control> {
        self.control.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs until the node stops. The server accepts connections once the store can restore it.
    pub fn run(self) {
        while !self.node.has_reached(Phase::StartupComplete) {
            thread::sleep(STARTUP_CHECK_INTERVAL);
        }
        let mut is_copy_outdated = false;
        let result = (self.prepare_copies(&mut is_copy_outdated))
            .and_then(|()| self.update_base_copy(&mut is_copy_outdated));
        let control = *self.lock_control();
        match result {
            Err(_) if self.manager.check_health().is_err() => return,
            Err(error) if control.base_copy.is_none() || control.configuration.is_none() => {
                tracing::error!(%error, "could not store the base copy; the server shuts down");
                // A failed start would count as a crash, and empty all unlogged relations.
                // SAFETY: reads a variable that is fixed, and requests a fast shutdown.
                unsafe { libc::kill(pg_sys::PostmasterPid, libc::SIGINT) };
                return;
            }
            Err(error) => tracing::warn!(%error, "could not renew the base copy"),
            Ok(()) => {}
        }
        self.node.enter_phase(Phase::BaseCopyStored);
        // Connections need not wait for this copy, because CREATE TABLESPACE checks the stored one.
        is_copy_outdated |= has_foreign_base_copy();
        while self.manager.check_health().is_ok() {
            thread::sleep(CHECK_INTERVAL);
            let start_time = Instant::now();
            if let Err(error) = self.update_base_copy(&mut is_copy_outdated)
                && self.manager.check_health().is_ok()
            {
                tracing::warn!(%error, "could not renew the base copy; the store keeps the WAL");
                // Each attempt reads all WAL since the stored copy.
                thread::sleep(RETRY_DELAY.max(start_time.elapsed() * RETRY_DELAY_FACTOR));
            }
        }
    }

    /// Stores the configuration, and starts the thread that keeps it current during base copies.
    fn prepare_copies(&self, is_copy_outdated: &mut bool) -> Result<()> {
        let settings_result = recovery_settings::merge_values();
        let mut stored_configuration = None;
        let configuration_result = self.update_configuration(&mut stored_configuration);
        let copier = Self {
            manager: StorageManager::attach(&self.node.region, self.node.config)?,
            paths: Arc::clone(&self.paths),
            control: Arc::clone(&self.control),
            ..*self
        };
        thread::spawn(move || copier.watch_configuration(stored_configuration));
        // The mappings of another restore must name this server's locations, not the original's.
        let mapping = TablespaceMapping::read(Path::new(""))?;
        let has_moved = mapping.is_some_and(|mapping| !mapping.is_empty());
        if !has_moved {
            TablespaceMapping::remove(Path::new(""))?;
        }
        *is_copy_outdated = has_moved || self.node.has_flag(Flag::SettingsLowered);
        *is_copy_outdated |= !self.lock_control().is_base_copy_checked;
        // A mapping also changes the links, and a promotion accepts statements before its base copy.
        if !has_moved && !list_moved_tablespaces()?.is_empty() {
            self.node.set_flag(Flag::TablespaceMoved);
            *is_copy_outdated = true;
        }
        *is_copy_outdated |= settings_result?;
        configuration_result.and_then(|()| self.drop_unused_relations(false))
    }

    fn watch_configuration(&self, mut stored_configuration: Option<Configuration>) {
        let mut next_warning_time = Instant::now();
        while self.manager.check_health().is_ok() {
            thread::sleep(CHECK_INTERVAL);
            if let Err(error) = self.update_configuration(&mut stored_configuration)
                && self.manager.check_health().is_ok()
                && Instant::now() >= next_warning_time
            {
                tracing::warn!(%error, "could not store the configuration; a restore gets an older one");
                next_warning_time = Instant::now() + RETRY_DELAY;
            }
        }
    }

    fn update_configuration(&self, stored_configuration: &mut Option<Configuration>) -> Result<()> {
        let configuration = Configuration::read(&self.paths)?;
        if stored_configuration.as_ref() == Some(&configuration) {
            return Ok(());
        }
        let previous = self.lock_control().configuration;
        if let Some(path) = (configuration.missing_path.as_ref()).filter(|_| previous.is_some()) {
            return Err(Error::ConfigurationMissing(path.clone()));
        }
        let archive = self.store_archive(CONFIGURATION_RELATIONS, previous, |output| {
            configuration.pack(output)
        })?;
        let key_relation = layout::get_key_relation(archive.number);
        if configuration.has_keys() {
            self.store_archive([key_relation; 2], None, |output| {
                configuration.pack_keys(output)
            })?;
        } else if let Some(leftover) = self.manager.lookup_relation(key_relation)? {
            self.manager.drop_relation(leftover.relation)?;
        }
        archive::check_data_directory()?;
        self.write_control(|control| control.configuration = Some(archive))?;
        self.drop_unused_relations(true)?;
        self.manager.flush_log()?;
        *stored_configuration = Some(configuration);
        Ok(())
    }

    fn update_base_copy(&self, is_copy_outdated: &mut bool) -> Result<()> {
        let control = *self.lock_control();
        let (bytes, control_file) = read_control_file()?;
        let redo_position = control_file.checkPointCopy.redo;
        // Copying then costs no more than the WAL does, and a restore replays no more than it copies.
        let is_due = control.base_copy.is_none_or(|copy| {
            redo_position
                >= copy.redo_position + copy.archive.file_bytes.min(MAX_WAL_BYTES_PER_COPY)
        });
        let is_valid = || redo_position >= self.node.header.min_redo_position.load(SeqCst);
        // With the state of a shutdown, a restored server would replay nothing.
        if !(is_due || *is_copy_outdated)
            || !is_valid()
            || control_file.state != DBState::DB_IN_PRODUCTION
        {
            return Ok(());
        }
        let previous = control.apply_fallback().base_copy.map(|copy| copy.archive);
        if previous.is_some() {
            // The copy would also omit a link that returns before it ends.
            check_tablespace_links()?;
        }
        // No WAL leads from a fallback to these files, and an unchecked copy can lack some.
        let mut verification = (control.base_copy.filter(|_| control.is_base_copy_checked))
            .map(|copy| {
                Verification::begin(self.node, &self.manager, copy, &control_file.checkPointCopy)
            })
            .transpose()?;
        let mut duration = Duration::ZERO;
        let archive = self.store_archive(BASE_COPY_RELATIONS, previous, |output| {
            pagestage_fault::check_io("postgres.base_copy.started").with_path("archive", ".")?;
            let start_time = Instant::now();
            let file_bytes = match &mut verification {
                Some(verification) => verification.pack_copy(&self.paths, &bytes, output),
                None => archive::pack_base_copy(&self.paths, &bytes, None, output),
            };
            duration = start_time.elapsed();
            file_bytes
        });
        pagestage_fault::hit("postgres.base_copy.written");
        let confirm_archive = |archive| {
            if !is_valid() {
                return Ok(None);
            }
            // The WAL does not show the removal of some files, such as an intent's. If the whole
            // directory is being deleted, that shows within this time, because deleting is faster.
            if previous.is_some() {
                thread::sleep(duration.min(MAX_CONFIRMATION_DELAY));
                check_tablespace_links()?;
            }
            disks::check_mounts(self.node)?;
            archive::check_data_directory()?;
            check_databases(&WalSummary::default())?;
            verification.iter().try_for_each(Verification::check_copy)?;
            Ok(Some(archive))
        };
        let archive = match archive.and_then(confirm_archive) {
            Ok(Some(archive)) => archive,
            result => return self.drop_unused_relations(false).and(result.map(drop)),
        };
        // The files depend on all WAL up to now (W1).
        self.node.header.wal.wait_until_shipped(&self.manager)?;
        let control = self.write_control(|control| {
            control.wal_start =
                layout::align_down(redo_position, control_file.xlog_seg_size.into());
            control.base_copy = Some(BaseCopy {
                archive,
                redo_position,
                has_checksums: control_file.data_checksum_version != 0,
            });
            control.fallback = None;
            control.is_base_copy_checked = true;
        })?;
        pagestage_fault::hit("postgres.base_copy.control_written");
        self.drop_unused_relations(false)?;
        self.manager.flush_log()?;
        self.publish_redo_position(control);
        mark_base_copy_own()?;
        if std::mem::take(is_copy_outdated) {
            // Until the checkpoint after a promotion, redo meets the previous primary's locations.
            TablespaceMapping::remove(Path::new(""))?;
            list_moved_tablespaces()?
                .into_iter()
                .try_for_each(save_link)?;
        }
        recovery_settings::reset_values()
    }

    fn publish_redo_position(&self, control: Control) {
        let position = control.base_copy.map_or(0, |copy| copy.redo_position);
        self.node.header.base_redo_position.store(position, SeqCst);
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
            is_base_copy: numbers == BASE_COPY_RELATIONS,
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

    /// Writes the control page with the changes of `update`, and returns it.
    fn write_control(&self, update: impl FnOnce(&mut Control)) -> Result<Control> {
        admission::wait_for_headroom(&self.manager)?;
        let mut written_control = self.lock_control();
        let mut control = *written_control;
        update(&mut control);
        (self.manager).write(
            self.control_relation,
            Fork::MAIN,
            BlockNumber(0),
            &[&control.encode()],
        )?;
        *written_control = control;
        Ok(control)
    }

    /// Drops unused archives of the configuration if `is_configuration`, and otherwise the other
    /// unused relations, so that each thread leaves the other's archive in progress alone.
    ///
    /// The drops follow the control page in the log, so no restore can need their relations.
    fn drop_unused_relations(&self, is_configuration: bool) -> Result<()> {
        let control = self.lock_control().apply_fallback();
        let archives = [
            control.base_copy.map(|copy| copy.archive),
            control.configuration,
        ];
        let unarchived = wal::archive::read_unarchived_wal(&self.manager)?;
        let mut has_dropped_unarchived = false;
        for descriptor in self.manager.list_relations()? {
            // Key files have the lifetime of their configuration.
            let number = (CONFIGURATION_RELATIONS.into_iter())
                .find(|&number| layout::get_key_relation(number) == descriptor.relation.number)
                .unwrap_or(descriptor.relation.number);
            let is_used = !layout::is_hidden(number)
                || number == CONTROL_RELATION
                || archives
                    .iter()
                    .flatten()
                    .any(|archive| archive.number == number)
                || layout::get_wal_range(number).is_some_and(|range| {
                    range.end > control.wal_start
                        || wal::archive::is_kept(self.node, &unarchived, &range)
                });
            if !is_used && CONFIGURATION_RELATIONS.contains(&number) == is_configuration {
                self.manager.drop_relation(descriptor.relation)?;
                has_dropped_unarchived |=
                    layout::get_wal_range(number).is_some_and(|range| unarchived.overlaps(&range));
            }
        }
        if has_dropped_unarchived {
            tracing::warn!(
                unarchived_bytes = wal::archive::count_unarchived_bytes(self.node),
                "the unarchived WAL exceeds pagestage.max_unarchived_wal_size; only pg_wal has the later \
                 segments, so a failover would leave a gap in the archive"
            );
        }
        Ok(())
    }
}

/// Appends bytes to a relation.
struct ArchiveWriter<'a> {
    manager: &'a StorageManager,
    relation: RelationId,
    /// The reservation covers the other archives, which are small (Q1).
    is_base_copy: bool,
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
        let pages = Vec::from_iter(self.buffer.as_chunks().0);
        if self.is_base_copy {
            // The copy lets the store drop WAL.
            (self.manager).acquire_space(SpaceDemand::Cleanup, pages.len() as u64)?;
        }
        admission::wait_for_headroom(self.manager)?;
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

pub fn get_server_paths() -> ServerPaths {
    // SAFETY: the server has set these variables to C strings, which are copied.
    let [config_file, hba_file, ident_file, log_directory] = unsafe {
        [
            pg_sys::ConfigFileName,
            pg_sys::HbaFileName,
            pg_sys::IdentFileName,
            pg_sys::Log_directory,
        ]
        .map(|text| Path::new(OsStr::from_bytes(CStr::from_ptr(text).to_bytes())).to_owned())
    };
    let mut emptied_directories = node::get_node().config.get_staging_directories();
    emptied_directories.extend(node::get_node().config.get_page_cache_directories());
    emptied_directories.extend(std::path::absolute(log_directory));
    ServerPaths {
        config_file,
        hba_file,
        ident_file,
        emptied_directories,
        private_key: (node::get_node().config.store.tls.as_ref())
            .map(|tls| tls.private_key.clone()),
        tablespace_version_name: tablespace::get_version_name(),
    }
}
