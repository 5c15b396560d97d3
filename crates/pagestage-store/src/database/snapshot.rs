//! Copies a replica to a peer whose log position was compacted away (R7).
//!
//! A snapshot is the encoded catalog followed by its non-zero images, in catalog order. The
//! catalog's hashes cover the images. Extents are not part of it: they belong to their holders.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use pagestage_proto::{PAGE_SIZE, PageImage, RelationId};

use super::checkpoint::remove_unreferenced_files;
use super::error::{IoContext, StorageError, StorageResult};
use super::format;
use super::images::FileId;
use super::page_index::PageEntry;
use super::state::State;
use super::storage::{Appender, Storage, Version};

/// Images that are read or written at a time.
const BATCH_IMAGE_COUNT: usize = 128;

/// Stands for the path in errors about the stream.
const STREAM_NAME: &str = "the snapshot stream";

/// A replica's contents at one log index. Commands continue while it is written.
#[derive(Debug, Clone)]
pub struct Snapshot {
    storage: Arc<Storage>,
    version: Arc<Version>,
}

impl Snapshot {
    pub(super) fn new(storage: Arc<Storage>) -> Self {
        Self {
            version: storage.get_version(),
            storage,
        }
    }

    /// Returns the index of the last command that the snapshot includes.
    pub fn get_index(&self) -> u64 {
        self.version.state.applied_index
    }

    /// Writes the stream that [`super::Database::install_snapshot`] reads.
    pub fn write_to(&self, mut output: impl Write) -> Result<(), StorageError> {
        let path = Path::new(STREAM_NAME);
        output
            .write_all(&format::encode_state(&self.version.state))
            .with_path("write", path)?;
        for (relation, entries) in iter_batches(&self.version.state) {
            let images = self
                .storage
                .read_images_for_copy(&self.version, relation, &entries);
            let pages: Vec<&[u8]> = images.iter().map(|image| &*image.data).collect();
            output.write_all(&pages.concat()).with_path("write", path)?;
        }
        output.flush().with_path("write", path)
    }
}

/// Yields the non-zero images of `state` in stream order.
fn iter_batches(state: &State) -> impl Iterator<Item = (RelationId, Vec<PageEntry>)> {
    state.iter_image_batches(BATCH_IMAGE_COUNT)
}

impl Storage {
    /// Replaces the replica with a snapshot and returns its index. Reads see the old contents
    /// until then, and after an error or a crash.
    pub fn install_snapshot(&self, mut input: impl Read) -> StorageResult<u64> {
        let database = self.get_version().state.database;
        let state = format::read_state(&mut input, database, Path::new(STREAM_NAME))?;
        let mut history = self.checkpoints.lock();
        let mut appender = self.appender.lock();
        appender.seal_active_file();
        let first_file_id = appender.active_id;

        let mut draft = Version {
            state,
            files: imbl::OrdMap::new(),
        };
        let result = self
            .receive_images(&mut appender, &mut draft, &mut input)
            .and_then(|bad_images| {
                pagestage_fault::hit("database.snapshot.checkpoint");
                self.write_checkpoint(&mut history, &draft)
                    .map(|()| bad_images)
            });
        let bad_images =
            result.inspect_err(|_| self.discard_draft(&mut appender, first_file_id))?;

        self.publish_version(draft.clone());
        self.corrupt_images.lock().clear();
        for (relation, entry) in bad_images {
            self.report_corruption(
                relation,
                &entry,
                "the snapshot's image does not match its hash",
            );
        }
        if let Err(error) = remove_unreferenced_files(&self.directory, &draft) {
            tracing::warn!(%database, "replaced image files remain until a restart: {error}");
        }
        Ok(draft.state.applied_index)
    }

    /// Stores the stream's images and points `draft` at them. Returns those that need repair.
    fn receive_images(
        &self,
        appender: &mut Appender,
        draft: &mut Version,
        input: &mut impl Read,
    ) -> StorageResult<Vec<(RelationId, PageEntry)>> {
        let source = draft.state.clone();
        let mut bad_images = Vec::new();
        for (relation, entries) in iter_batches(&source) {
            let mut data = vec![0; entries.len() * PAGE_SIZE];
            input
                .read_exact(&mut data)
                .with_path("read", Path::new(STREAM_NAME))?;
            let mut data = Bytes::from(data);
            let images: Vec<_> = entries
                .iter()
                .map(|(_, stored)| PageImage {
                    hash: stored.hash,
                    data: data.split_to(PAGE_SIZE),
                })
                .collect();
            let bad_entries = entries
                .iter()
                .zip(&images)
                .filter(|(_, image)| !image.is_intact());
            bad_images.extend(bad_entries.map(|(entry, _)| (relation, *entry)));
            self.update_draft(appender, draft, |draft, batch| {
                draft
                    .state
                    .relocate_images(relation, &entries, &images, batch);
            })?;
            if self.is_write_back_due() {
                self.sync_images(draft)?;
            }
        }
        Ok(bad_images)
    }

    /// Deletes the files of a failed installation.
    fn discard_draft(&self, appender: &mut Appender, first_file_id: FileId) {
        appender.seal_active_file();
        // After a failed fsync the new checkpoint may be in place, so only recovery can decide.
        if self.check_health().is_ok() {
            for id in (first_file_id.0..appender.active_id.0).map(FileId) {
                // Recovery deletes a file that remains.
                let _ = std::fs::remove_file(id.to_path(&self.directory));
            }
        }
    }
}
