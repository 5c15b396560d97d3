//! Verified reads of logged images, scrubbing, and repair from a peer replica (R4).

use std::ops::Bound::{Included, Unbounded};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pagestage_proto::{PageHash, PageImage, RelationId, StoreError};
use serde::{Deserialize, Serialize};

use super::Database;
use super::error::StorageResult;
use super::images::StoredImage;
use super::page_index::{PageEntry, PageVersion};
use super::state::State;
use super::storage::{Storage, Version};

/// Most images that wait for repair. A scrub that starts at once reports the others again.
const MAX_CORRUPT_IMAGES: usize = 4096;

/// Names a logged image on every replica of a database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ImageKey {
    relation: RelationId,
    version: PageVersion,
    /// Tells apart successive images of a block of an open build, which share a version.
    hash: u64,
}

impl ImageKey {
    pub(super) fn new(relation: RelationId, (version, image): &PageEntry) -> Self {
        Self {
            relation,
            version: *version,
            hash: image.hash.0,
        }
    }

    /// Returns whether `image` is an intact copy of the image that this key names.
    pub(super) fn is_matched_by(&self, image: &PageImage) -> bool {
        image.hash == PageHash(self.hash) && image.decompress().is_some()
    }

    fn find_image(&self, state: &State) -> Option<StoredImage> {
        let image = state.get_page_index(self.relation)?.get(&self.version)?;
        (image.hash == PageHash(self.hash) && !image.is_zero()).then_some(image)
    }
}

/// A replica's copy of an image: `None` if it is absent or damaged, and an error if its read failed.
pub(crate) type ImageCopy = Result<Option<PageImage>, StoreError>;

impl Database {
    /// Like [`Self::read_image`], and tells a failed read from damage.
    pub(crate) fn read_image_copy(&self, key: &ImageKey) -> ImageCopy {
        self.storage.read_image_copy(key)
    }
}

/// The last image that a running scrub has verified.
pub(super) type ScrubCursor = (RelationId, PageVersion);

impl Storage {
    /// Reads and verifies non-zero images, with one read per run of adjacent ones. They stay
    /// compressed. An image that is unreadable or damaged is queued for repair.
    pub fn read_images<'a>(
        &'a self,
        version: &'a Version,
        relation: RelationId,
        entries: &'a [PageEntry],
    ) -> impl Iterator<Item = Result<PageImage, StoreError>> + 'a {
        self.read_runs(version, relation, entries)
            .map(Result::flatten)
    }

    /// The outer error is a failed read, which may be transient. The inner one is damage.
    fn read_runs<'a>(
        &'a self,
        version: &'a Version,
        relation: RelationId,
        entries: &'a [PageEntry],
    ) -> impl Iterator<Item = Result<Result<PageImage, StoreError>, StoreError>> + 'a {
        entries
            .chunk_by(|first, second| first.1.is_followed_by(&second.1))
            .flat_map(move |run| {
                let first = run[0].1;
                let data = version.files[&first.file]
                    .read_range(first.offset..run[run.len() - 1].1.get_end_offset())
                    .map(Bytes::from);
                run.iter().map(move |entry| {
                    let data = match &data {
                        Ok(data) => data,
                        Err(error) => {
                            let report = self.report_corruption(relation, entry, error);
                            return if error.is_end_of_file() {
                                Ok(Err(report))
                            } else {
                                Err(report.into_read_failure())
                            };
                        }
                    };
                    let start = (entry.1.offset - first.offset) as usize;
                    let data = data.slice(start..start + usize::from(entry.1.length));
                    Ok(Some(PageImage {
                        hash: entry.1.hash,
                        data,
                    })
                    .filter(PageImage::is_intact)
                    .ok_or_else(|| {
                        self.report_corruption(relation, entry, "the image does not match its hash")
                    }))
                })
            })
    }

    /// Like [`Self::read_images`], for a copy.
    pub fn read_images_for_copy(
        &self,
        version: &Version,
        relation: RelationId,
        entries: &[PageEntry],
    ) -> Vec<ImageCopy> {
        (self.read_images(version, relation, entries).zip(entries))
            // One failed read fails its whole run.
            .map(|(image, entry)| {
                image
                    .map(Some)
                    .or_else(|_| self.read_single_image(version, relation, *entry))
            })
            .collect()
    }

    fn read_single_image(
        &self,
        version: &Version,
        relation: RelationId,
        entry: PageEntry,
    ) -> ImageCopy {
        let result = self
            .read_runs(version, relation, &[entry])
            .next()
            .transpose()?;
        Ok(result.and_then(Result::ok))
    }

    /// Queues an image for repair, and returns the error for its reader.
    #[cold]
    pub fn report_corruption(
        &self,
        relation: RelationId,
        entry: &PageEntry,
        cause: impl std::fmt::Display,
    ) -> StoreError {
        let (version, _) = entry;
        let detail = format!(
            "block {} of fork {} of relation {relation}: {cause}",
            version.block, version.fork
        );
        let mut corrupt_images = self.corrupt_images.lock();
        let key = ImageKey::new(relation, entry);
        if corrupt_images.len() >= MAX_CORRUPT_IMAGES && !corrupt_images.contains(&key) {
            self.unlisted_image_count.fetch_add(1, Ordering::Relaxed);
        } else if corrupt_images.insert(key) {
            tracing::warn!(directory = %self.directory.display(), "corrupt page image: {detail}");
        }
        StoreError::Corrupt { detail }
    }

    /// Returns the number of images that wait for repair. Those beyond [`MAX_CORRUPT_IMAGES`] count as
    /// one, until a scrub has listed them all.
    pub fn count_corrupt_images(&self) -> u64 {
        let unlisted_count = self.unlisted_image_count.load(Ordering::Relaxed);
        self.corrupt_images.lock().len() as u64 + unlisted_count.min(1)
    }

    pub fn is_reported_corrupt(&self, relation: RelationId, entry: &PageEntry) -> bool {
        (self.corrupt_images.lock()).contains(&ImageKey::new(relation, entry))
    }

    pub fn list_corrupt_images(&self) -> Vec<ImageKey> {
        let mut corrupt_images = self.corrupt_images.lock();
        let version = self.get_version();
        corrupt_images.retain(|key| key.find_image(&version.state).is_some());
        corrupt_images.iter().copied().collect()
    }

    pub fn read_image(&self, key: &ImageKey) -> Option<PageImage> {
        self.read_image_copy(key).ok()?
    }

    fn read_image_copy(&self, key: &ImageKey) -> ImageCopy {
        let version = self.get_version();
        let Some(stored) = key.find_image(&version.state) else {
            return Ok(None);
        };
        let image = self.read_single_image(&version, key.relation, (key.version, stored))?;
        if image.is_some() {
            // An earlier failure of the read was transient.
            self.corrupt_images.lock().remove(key);
        }
        Ok(image)
    }

    /// Stores `image` at a new position, because the old one may be on a bad sector.
    pub fn repair_image(&self, key: &ImageKey, image: &PageImage) -> StorageResult<()> {
        if !key.is_matched_by(image) || !self.corrupt_images.lock().contains(key) {
            return Ok(());
        }
        self.update_version(|version, batch| {
            if key.find_image(&version.state).is_some()
                && let Some(pages) = version.state.get_page_index_mut(key.relation)
            {
                pages.insert(key.version, batch.add_image(image));
            }
        })?;
        self.corrupt_images.lock().remove(key);
        Ok(())
    }

    /// Verifies up to `image_limit` images of relations after `cursor`. Returns the cursor for the
    /// next call, or `None` when the scrub is complete.
    pub fn scrub_images(
        &self,
        cursor: Option<ScrubCursor>,
        mut image_limit: usize,
    ) -> Option<ScrubCursor> {
        let version = self.get_version();
        let first_relation = cursor.map_or(Unbounded, |(id, _)| Included(id));
        for (id, relation) in version.state.relations.range((first_relation, Unbounded)) {
            let start = cursor
                .filter(|(cursor_id, _)| cursor_id == id)
                .map(|(_, page)| page);
            let entries: Vec<PageEntry> = (relation.pages.iter_after(start))
                .filter(|(_, image)| !image.is_zero())
                .take(image_limit)
                .collect();
            // The read queues each bad image for repair, so its result is not needed.
            self.read_images(&version, *id, &entries).for_each(drop);
            image_limit -= entries.len();
            if image_limit == 0 {
                return entries.last().map(|(page, _)| (*id, *page));
            }
        }
        None
    }
}
