//! Copies a replica to a peer whose log position was compacted away (R7).
//!
//! The sender writes the encoded catalog. The receiver answers with one [`ImageMask`] per batch of
//! the catalog's non-zero images, which selects those that it lacks, and the sender writes these in
//! catalog order. The catalog has their lengths and hashes. Extents are not part of a snapshot:
//! they belong to their holders.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use pagestage_proto::{PageImage, RelationId};

use super::checkpoint::remove_unreferenced_files;
use super::error::{IoContext, StorageError, StorageResult};
use super::format;
use super::header::read_array;
use super::images::{FileId, ImageFile};
use super::page_index::{PageEntry, PageIndex};
use super::repair::{ImageCopy, ImageKey};
use super::state::State;
use super::storage::{Appender, Storage, Version};

/// Bit `i` selects image `i` of a batch. It is sent in little-endian order.
type ImageMask = u128;

/// Images that are read or written at a time.
const BATCH_IMAGE_COUNT: usize = ImageMask::BITS as usize;

/// Bytes of the catalog that are written at a time.
const CATALOG_CHUNK_BYTES: usize = 1 << 20;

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
    pub fn write_to(&self, output: impl Write) -> Result<(), StorageError> {
        self.write_difference(io::repeat(u8::MAX), output, |_| Ok(Vec::new()))
    }

    /// Writes the stream that [`super::Database::install_difference`] reads, with the images that
    /// its `requests` select.
    ///
    /// `fetch_copies` returns each peer's answers for the images that are bad on this replica. An image
    /// that is damaged everywhere is sent as zeros under its hash, so that it stays detectably bad. If a
    /// read of it has failed, so does the transfer: that copy may be intact, and a move would delete it.
    pub fn write_difference(
        &self,
        mut requests: impl Read,
        mut output: impl Write,
        fetch_copies: impl Fn(&[ImageKey]) -> io::Result<Vec<Vec<ImageCopy>>>,
    ) -> Result<(), StorageError> {
        let (state, path) = (&self.version.state, Path::new(STREAM_NAME));
        format::write_state(state, CATALOG_CHUNK_BYTES, |chunk| {
            output.write_all(chunk).with_path("write", path)
        })?;
        output.flush().with_path("write", path)?;
        // The receiver reads no image before it has written every mask.
        let masks = iter_batches(state)
            .map(|_| read_array(&mut requests, path).map(ImageMask::from_le_bytes))
            .collect::<StorageResult<Vec<_>>>()?;
        for (relation, entries) in iter_selected_batches(state, &masks) {
            let images = self
                .storage
                .read_images_for_copy(&self.version, relation, &entries);
            let bad_keys = Vec::from_iter(
                (entries.iter().zip(&images))
                    .filter(|(_, image)| !matches!(image, Ok(Some(_))))
                    .map(|(entry, _)| ImageKey::new(relation, entry)),
            );
            let answers = match bad_keys.is_empty() {
                true => Vec::new(),
                false => fetch_copies(&bad_keys).with_path("fetch a peer's images for", path)?,
            };
            let mut bad_keys = bad_keys.iter().enumerate();
            let mut data = Vec::new();
            for ((_, stored), image) in entries.iter().zip(&images) {
                let length = usize::from(stored.length);
                if let Ok(Some(image)) = image {
                    data.extend_from_slice(&image.data);
                    continue;
                }
                let (index, key) = bad_keys.next().expect("each bad image has a key");
                let copies = answers.iter().filter_map(|answer| answer.get(index));
                let intact_copy = (copies.clone().flatten().flatten())
                    .find(|copy| key.is_matched_by(copy) && copy.data.len() == length);
                match (
                    intact_copy,
                    copies.chain([image]).find_map(|copy| copy.as_ref().err()),
                ) {
                    (Some(copy), _) => data.extend_from_slice(&copy.data),
                    (None, Some(error)) => {
                        return Err(io::Error::other(error.clone()))
                            .with_path("read an image for", path);
                    }
                    (None, None) => data.resize(data.len() + length, 0),
                }
            }
            output.write_all(&data).with_path("write", path)?;
        }
        output.flush().with_path("write", path)
    }
}

/// Yields the non-zero images of `state` in stream order.
fn iter_batches(state: &State) -> impl Iterator<Item = (RelationId, Vec<PageEntry>)> {
    state.iter_image_batches(BATCH_IMAGE_COUNT)
}

/// Yields the images that `masks` select, in stream order and without empty batches.
fn iter_selected_batches(
    state: &State,
    masks: &[ImageMask],
) -> impl Iterator<Item = (RelationId, Vec<PageEntry>)> {
    let batches = iter_batches(state).zip(masks);
    (batches.filter(|(_, mask)| **mask != 0)).map(|((relation, entries), mask)| {
        let selected = (0..).zip(entries).filter(|(bit, _)| mask >> bit & 1 == 1);
        (relation, selected.map(|(_, entry)| entry).collect())
    })
}

/// The images that unfinished installations have received, from which the next one resumes. No
/// version lists their files, so compaction ignores them and recovery deletes them.
#[derive(Debug, Default)]
pub(super) struct ReceivedImages {
    /// The replica's applied index during those installations.
    applied_index: u64,
    indexes: BTreeMap<RelationId, PageIndex>,
    files: OrdMap<FileId, Arc<ImageFile>>,
}

impl ReceivedImages {
    fn add_entry(&mut self, relation: RelationId, (version, image): PageEntry) {
        let pages = self.indexes.entry(relation).or_default();
        pages.insert(version, image);
    }

    /// Deletes the files that `kept_files` does not have.
    fn delete_files(&self, kept_files: &OrdMap<FileId, Arc<ImageFile>>) {
        for file in (self.files.values()).filter(|file| !kept_files.contains_key(&file.id)) {
            // Recovery deletes a file that remains.
            let _ = file.delete();
        }
    }
}

impl Storage {
    /// Replaces the replica with a snapshot and returns its index. Reads see the old contents
    /// until then, and after an error or a crash. Without `requests`, `input` has every image.
    pub fn install_snapshot(
        &self,
        mut input: impl Read,
        requests: Option<&mut dyn Write>,
    ) -> StorageResult<u64> {
        let database = self.get_version().state.database;
        let source = format::read_state(&mut input, database, Path::new(STREAM_NAME))?;
        let mut history = self.checkpoints.lock();
        let mut appender = self.appender.lock();
        appender.seal_active_file();
        let first_file_id = appender.active_id;

        let mut draft = Version {
            state: source.clone(),
            files: OrdMap::new(),
        };
        let masks = match requests {
            Some(requests) => self.request_images(&mut appender, &mut draft, requests)?,
            None => vec![ImageMask::MAX; iter_batches(&source).count()],
        };
        let batches = iter_selected_batches(&source, &masks);
        let result = self
            .receive_images(&mut appender, &mut draft, batches, &mut input)
            .and_then(|bad_images| {
                pagestage_fault::hit("database.snapshot.checkpoint");
                self.write_checkpoint(&mut history, &draft)
                    .map(|()| bad_images)
            });
        let bad_images = result.inspect_err(|error| {
            self.suspend_installation(&mut appender, &draft, first_file_id, error)
        })?;

        appender.received_images = ReceivedImages::default();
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

    /// Points `draft` at the images that this replica already has, and requests the others.
    ///
    /// An image is taken from the current version under the same key. A sealed file therefore gains
    /// no reference that a running compaction does not know.
    fn request_images(
        &self,
        appender: &mut Appender,
        draft: &mut Version,
        requests: &mut dyn Write,
    ) -> StorageResult<Vec<ImageMask>> {
        let (source, path) = (draft.state.clone(), Path::new(STREAM_NAME));
        let (current, previous) = (self.get_version(), &appender.received_images);
        let mut received = ReceivedImages::default();
        let mut masks = Vec::new();
        for (relation, entries) in iter_batches(&source) {
            let mut mask: ImageMask = 0;
            for (bit, (version, expected)) in entries.into_iter().enumerate() {
                let find_image = |pages: Option<&PageIndex>| {
                    (pages?.get(&version)).filter(|image| image.hash == expected.hash)
                };
                let (image, file) = if let Some(image) = find_image(previous.indexes.get(&relation))
                {
                    let file = &previous.files[&image.file];
                    received.add_entry(relation, (version, image));
                    (received.files.entry(file.id)).or_insert_with(|| file.clone());
                    (image, file)
                } else if let Some(image) = find_image(current.state.get_page_index(relation))
                    && !self.is_reported_corrupt(relation, &(version, image))
                {
                    (image, &current.files[&image.file])
                } else {
                    mask |= 1 << bit;
                    continue;
                };
                draft.files.entry(file.id).or_insert_with(|| file.clone());
                let pages = draft.state.get_page_index_mut(relation);
                (pages.expect("the draft is a copy of the source")).insert(version, image);
            }
            (requests.write_all(&mask.to_le_bytes())).with_path("write", path)?;
            masks.push(mask);
        }
        requests.flush().with_path("write", path)?;
        previous.delete_files(&received.files);
        appender.received_images = received;
        Ok(masks)
    }

    /// Stores the stream's images and points `draft` at them. Returns those that need repair.
    fn receive_images(
        &self,
        appender: &mut Appender,
        draft: &mut Version,
        batches: impl Iterator<Item = (RelationId, Vec<PageEntry>)>,
        input: &mut impl Read,
    ) -> StorageResult<Vec<(RelationId, PageEntry)>> {
        let mut bad_images = Vec::new();
        for (relation, entries) in batches {
            let lengths = entries.iter().map(|(_, image)| usize::from(image.length));
            let mut data = vec![0; lengths.sum()];
            input
                .read_exact(&mut data)
                .with_path("read", Path::new(STREAM_NAME))?;
            let mut data = Bytes::from(data);
            let images: Vec<_> = entries
                .iter()
                .map(|(_, stored)| PageImage {
                    hash: stored.hash,
                    data: data.split_to(stored.length.into()),
                })
                .collect();
            self.update_draft(appender, draft, |draft, batch| {
                draft
                    .state
                    .relocate_images(relation, &entries, &images, batch);
            })?;
            let pages = draft.state.get_page_index(relation);
            for (entry, image) in entries.iter().zip(&images) {
                match pages.and_then(|pages| pages.get(&entry.0)) {
                    Some(stored) if image.is_intact() => {
                        (appender.received_images).add_entry(relation, (entry.0, stored))
                    }
                    _ => bad_images.push((relation, *entry)),
                }
            }
            if self.is_write_back_due() {
                self.sync_images(draft)?;
            }
        }
        Ok(bad_images)
    }

    /// Keeps the files of a failed installation for the next one, unless the disk is full.
    fn suspend_installation(
        &self,
        appender: &mut Appender,
        draft: &Version,
        first_file_id: FileId,
        error: &StorageError,
    ) {
        appender.seal_active_file();
        let received = &mut appender.received_images;
        received.applied_index = self.get_version().state.applied_index;
        for id in (first_file_id.0..appender.active_id.0).map(FileId) {
            match draft.files.get(&id) {
                Some(file) => drop(received.files.insert(id, file.clone())),
                // Its first write failed. Recovery deletes a file that remains.
                None => drop(pagestage_disk::remove_file(id.to_path(&self.directory))),
            }
        }
        self.discard_received_images(appender, error.is_disk_full());
    }

    /// Deletes the images of unfinished installations if the replica has continued from the log
    /// instead, or if `needs_space`.
    pub fn discard_received_images(&self, appender: &mut Appender, needs_space: bool) {
        let applied_index = self.get_version().state.applied_index;
        // After a failed fsync the new checkpoint may be in place, so only recovery can decide.
        if (needs_space || appender.received_images.applied_index != applied_index)
            && self.check_health().is_ok()
        {
            std::mem::take(&mut appender.received_images).delete_files(&OrdMap::new());
        }
    }
}
