//! Access to the hidden relations without a compute node.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use pagestage_client::{AttachRequest, ClientError, LogAppender, StoreClient};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Generation, Lsn, PAGE_SIZE, PageImage, PageRange, ReadPoint,
    Record, RelationId, RelationInfo, RelationNumber, StoreError, Visibility, WriterEpoch,
};

use crate::layout::{self, CONTROL_RELATION, WAL_RELATION_BYTES};
use crate::{Archive, Control, Error, Result, StoredControl};

/// The client pipelines the requests of one read.
const READ_BYTES: u64 = 16 << 20;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

/// A store database at one LSN, with its provisional relations.
pub struct Snapshot {
    pub database: DatabaseId,
    pub lsn: Lsn,
    pub relations: BTreeMap<RelationNumber, RelationInfo>,
    pub control: StoredControl,
    /// The snapshot has zeros in place of the WAL from this position on.
    pub(crate) wal_limit: u64,
}

impl Snapshot {
    /// Takes no epoch, and changes nothing (W5). A database that does not exist is empty.
    pub fn read_latest(client: &mut StoreClient, database: DatabaseId) -> Result<Self> {
        match client.get_latest_lsn(database) {
            Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => {
                Self::read(client, database, Lsn(0))
            }
            lsn => Self::read(client, database, lsn?),
        }
    }

    pub(crate) fn create_empty(database: DatabaseId, lsn: Lsn) -> Self {
        Self {
            database,
            lsn,
            relations: BTreeMap::new(),
            control: StoredControl::Missing,
            wal_limit: u64::MAX,
        }
    }

    /// The caller holds a lease on `lsn`, or finishes within the store's retention period.
    pub fn read(client: &mut StoreClient, database: DatabaseId, lsn: Lsn) -> Result<Self> {
        let mut snapshot = Self::create_empty(database, lsn);
        if lsn > Lsn(0) {
            let (_, relations) = client.list_relations(database, ReadPoint::ProvisionalAt(lsn))?;
            snapshot.relations.extend(
                relations
                    .into_iter()
                    .map(|info| (info.relation.number, info)),
            );
        }
        snapshot.control = snapshot.read_control(client)?;
        Ok(snapshot)
    }

    /// Hides the WAL that a restore from the [`crate::Fallback`] would delete.
    pub fn hide_unrestorable_wal(&mut self) {
        if let StoredControl::Current(control) = self.control {
            self.wal_limit = (control.fallback).map_or(u64::MAX, |fallback| fallback.wal_end);
        }
    }

    pub(crate) fn read_control(&self, client: &mut StoreClient) -> Result<StoredControl> {
        let mut page = [0; PAGE_SIZE];
        if self.count_blocks(CONTROL_RELATION) > 0 {
            self.read_pages(client, CONTROL_RELATION, BlockNumber(0), &mut page)?;
        }
        StoredControl::decode(&page)
    }

    /// Returns whether a restore from a backup has not loaded all relations.
    pub fn is_import_incomplete(&self) -> bool {
        (self.relations.get(&layout::IMPORT_MARKER_RELATION)).is_some_and(|info| {
            info.visibility == Visibility::Provisional && info.fork_sizes[0] == Some(0)
        })
    }

    /// Returns the size of the main fork; 0 if the relation does not exist.
    pub fn count_blocks(&self, number: RelationNumber) -> u32 {
        (self.relations.get(&number)).map_or(0, |info| info.fork_sizes[0].unwrap_or(0))
    }

    pub(crate) fn read_pages(
        &self,
        client: &mut StoreClient,
        number: RelationNumber,
        first_block: BlockNumber,
        output: &mut [u8],
    ) -> Result<()> {
        let info = (self.relations.get(&number))
            .ok_or_else(|| Error::UnknownFormat(format!("relation {number} in the store")))?;
        let range = PageRange {
            database: self.database,
            relation: info.relation,
            fork: Fork::MAIN,
            first_block,
            block_count: (output.len() / PAGE_SIZE) as u32,
        };
        client.read_pages(range, ReadPoint::ProvisionalAt(self.lsn), output)?;
        Ok(())
    }

    /// Passes the WAL pages that overlap `positions` to `consume`, in order and with their position.
    pub fn read_wal(
        &self,
        client: &mut StoreClient,
        positions: Range<u64>,
        mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut position = layout::align_down(positions.start, PAGE_SIZE as u64);
        let mut buffer = Vec::new();
        while position < positions.end {
            let end = (positions.end.next_multiple_of(PAGE_SIZE as u64))
                .min((position + 1).next_multiple_of(WAL_RELATION_BYTES))
                .min(position + READ_BYTES);
            buffer.resize((end - position) as usize, 0);
            let (number, block) = layout::locate_wal(position);
            self.read_pages(client, number, block, &mut buffer)?;
            buffer[(self.wal_limit.clamp(position, end) - position) as usize..].fill(0);
            consume(position, &buffer)?;
            position = end;
        }
        Ok(())
    }

    /// Passes the compressed bytes of `archive` to `consume`. An error of the store replaces the I/O
    /// error that it causes there, so that the caller can recognize a timeout.
    pub(crate) fn read_archive<T>(
        &self,
        client: &mut StoreClient,
        archive: Archive,
        consume: impl FnOnce(&mut dyn Read) -> Result<T>,
    ) -> Result<T> {
        let mut reader = RelationReader {
            snapshot: self,
            client,
            number: archive.number,
            next_block: 0,
            store_error: None,
        };
        let input = io::BufReader::with_capacity(READ_BYTES as usize, &mut reader);
        let result = consume(&mut input.take(archive.compressed_bytes));
        reader.store_error.map_or(result, Err)
    }

    /// Returns the archive with the key files of `configuration`, if there are any. Its size includes
    /// the padding of the last page, which follows the end of the tar archive and is never read.
    pub(crate) fn find_key_archive(&self, configuration: Archive) -> Option<Archive> {
        let number = layout::get_key_relation(configuration.number);
        self.relations.contains_key(&number).then(|| Archive {
            number,
            compressed_bytes: u64::from(self.count_blocks(number)) * PAGE_SIZE as u64,
            file_bytes: 0,
        })
    }
}

/// Reads a relation sequentially, into buffers of at least one page.
struct RelationReader<'a> {
    snapshot: &'a Snapshot,
    client: &'a mut StoreClient,
    number: RelationNumber,
    next_block: u32,
    store_error: Option<Error>,
}

impl Read for RelationReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let remaining_count = self.snapshot.count_blocks(self.number) - self.next_block;
        let block_count = (buffer.len() / PAGE_SIZE).min(remaining_count as usize);
        let output = &mut buffer[..block_count * PAGE_SIZE];
        (self.snapshot)
            .read_pages(
                self.client,
                self.number,
                BlockNumber(self.next_block),
                output,
            )
            .map_err(|error| io::Error::other(self.store_error.insert(error).to_string()))?;
        self.next_block += block_count as u32;
        Ok(output.len())
    }
}

/// Sends the heartbeats of `writer` while `operation` runs.
pub fn hold_writer_lease<T>(
    client: &mut StoreClient,
    writer: WriterEpoch,
    operation: impl FnOnce(&mut StoreClient) -> T,
) -> T {
    let mut lease_client = client.clone();
    lease_client.set_timeout(Some(HEARTBEAT_TIMEOUT));
    std::thread::scope(|scope| {
        // The thread ends when the sender is dropped.
        let (_sender, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            // If the epoch has ended, the write of the control page fails.
            while receiver.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _ = lease_client.send_heartbeat(writer, Vec::new());
            }
            // A heartbeat also takes the read lease. After an error, the next writer waits for it.
            let _ = lease_client.release_read_lease(writer);
        });
        operation(client)
    })
}

/// A writer epoch in which a start or a restore begins its run.
pub struct Attachment {
    writer: WriterEpoch,
    /// The state after all records of the previous writer.
    pub snapshot: Snapshot,
}

impl Attachment {
    /// Fences the previous writer. After a timeout, it can be called again with the same `request`.
    pub fn attach(client: &mut StoreClient, request: &AttachRequest) -> Result<Self> {
        let (writer, last_lsn) = client.send_attach(request)?;
        Self::read(client, writer, last_lsn)
    }

    /// `writer` and `last_lsn` are the result of an attach.
    pub fn read(client: &mut StoreClient, writer: WriterEpoch, last_lsn: Lsn) -> Result<Self> {
        let snapshot = Snapshot::read(client, writer.database, last_lsn)?;
        Ok(Self { writer, snapshot })
    }

    /// Renews the writer lease while `operation` runs, so that the previous writer cannot attach again.
    pub(crate) fn hold_lease<T>(
        &self,
        client: &mut StoreClient,
        operation: impl FnOnce(&mut StoreClient) -> T,
    ) -> T {
        hold_writer_lease(client, self.writer, operation)
    }

    /// Deletes the WAL that does not continue the fallback, if there is one, and writes `control`.
    /// [`Snapshot::hide_unrestorable_wal`] must have been called.
    pub(crate) fn submit_restore(
        &self,
        client: &mut StoreClient,
        control: &Control,
    ) -> Result<ControlWrite> {
        let (wal_end, fork) = (self.snapshot.wal_limit, Fork::MAIN);
        let mut records = Vec::new();
        // From the end, so that the WAL has no gap after any prefix of the records.
        for (&number, info) in self.snapshot.relations.iter().rev() {
            let relation = info.relation;
            match layout::get_wal_range(number) {
                Some(range) if range.start > wal_end => {
                    records.push(Record::DropRelation { relation })
                }
                Some(range) if range.contains(&wal_end) => {
                    records.push(Record::TruncateFork {
                        relation,
                        fork,
                        block_count: (wal_end - range.start).div_ceil(PAGE_SIZE as u64) as u32,
                    });
                    // Reads the last page if it is partly filled.
                    (self.snapshot).read_wal(client, wal_end..wal_end, |position, page| {
                        records.push(Record::WritePages {
                            relation,
                            fork,
                            first_block: layout::locate_wal(position).1,
                            images: vec![PageImage::new(page.to_vec().into())],
                        });
                        Ok(())
                    })?;
                }
                _ => {}
            }
        }
        Ok(self.submit_records(client, records, [], control))
    }

    /// Creates the provisional relations `new_numbers`, and writes `control`. Returns the appender,
    /// whose records the caller must wait for.
    pub fn submit_control(
        &self,
        client: &StoreClient,
        new_numbers: impl IntoIterator<Item = RelationNumber>,
        control: &Control,
    ) -> ControlWrite {
        self.submit_records(client, Vec::new(), new_numbers, control)
    }

    fn submit_records(
        &self,
        client: &StoreClient,
        mut records: Vec<Record>,
        new_numbers: impl IntoIterator<Item = RelationNumber>,
        control: &Control,
    ) -> ControlWrite {
        let mut create_relation = |number| {
            let generation = Generation::new(self.writer.epoch, records.len() as u32 + 1);
            let relation = RelationId { number, generation };
            let visibility = Visibility::Provisional;
            records.push(Record::CreateRelation {
                relation,
                visibility,
            });
            relation
        };
        let relation = (self.snapshot.relations.get(&CONTROL_RELATION))
            .map_or_else(|| create_relation(CONTROL_RELATION), |info| info.relation);
        for number in new_numbers {
            create_relation(number);
        }
        records.push(Record::WritePages {
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            images: vec![PageImage::new(control.encode().to_vec().into())],
        });
        let mut appender = LogAppender::new(client, self.writer, self.snapshot.lsn);
        let lsn = appender.submit_records(records);
        ControlWrite {
            client: client.clone(),
            appender,
            lsn,
        }
    }
}

/// The records of [`Attachment::submit_control`].
pub struct ControlWrite {
    client: StoreClient,
    appender: LogAppender,
    lsn: Lsn,
}

impl ControlWrite {
    /// Fails with [`ClientError::Timeout`] after `timeout`, and can then be called again.
    pub fn wait_until_durable(&mut self, timeout: Duration) -> Result<Lsn> {
        let (deadline, mut has_reservation) = (Instant::now() + timeout, false);
        while self.appender.get_durable_lsn() < self.lsn {
            let remaining =
                (deadline.checked_duration_since(Instant::now())).ok_or(ClientError::Timeout {
                    timeout,
                    last_error: None,
                })?;
            // The database has no reservation, as after an upgrade (Q2). The server later replaces this one.
            if self.appender.is_store_full() && !has_reservation {
                let writer = self.appender.get_submitted_log().get_writer();
                self.client.set_timeout(Some(remaining));
                self.client.reserve_space(writer, PAGE_SIZE as u64)?;
                has_reservation = true;
            }
            self.appender.wait_for_progress(remaining, None)?;
        }
        Ok(self.lsn)
    }
}
