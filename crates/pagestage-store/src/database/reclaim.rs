//! Frees the memory and disk space of history behind the horizon, and of aborted builds (R5).
//!
//! Each step scans an immutable version without a lock, and applies its findings in small batches
//! so that commands interleave with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagestage_proto::RelationId;
use serde::{Deserialize, Serialize};

use super::compaction_policy::{FileUsage, Urgency, select_files};
use super::error::StorageResult;
use super::images::{DiskBlockSet, FileId, ImageFile};
use super::page_index::PageEntry;
use super::state::{State, split_into_batches};
use super::storage::{Storage, Version};

/// Catalog entries that one update removes.
const PRUNE_BATCH_SIZE: usize = 64;

/// The open builds and unexpired relations of a replica that has applied more than `lagging_index`.
/// A committed entry has released every other one that existed at that index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RetainedRelations {
    pub(super) lagging_index: u64,
    pub(super) ids: BTreeSet<RelationId>,
}

impl RetainedRelations {
    /// Returns the released relations of `state`. It has none unless it is at `lagging_index`: a
    /// later state can have relations that are newer than `ids`.
    pub(super) fn list_released_relations(&self, state: &State) -> BTreeSet<RelationId> {
        (state.iter_page_indexes().map(|(id, _)| id))
            .filter(|id| state.applied_index == self.lagging_index && !self.ids.contains(id))
            .collect()
    }
}

/// A catalog entry that pruning removes.
enum Removal<ImageKey, ChangeKey> {
    Image(ImageKey),
    Change(ChangeKey),
    Relation,
}

impl Storage {
    /// Removes the catalog entries that no permitted read depends on.
    pub fn prune_catalog(&self) -> StorageResult<()> {
        // An installed snapshot may be pruned less far. Removing its truncations on the basis of
        // this scan would bring back truncated pages.
        let _history = self.checkpoints.lock();
        let version = self.get_version();
        let horizon_lsn = version.state.horizon_lsn;
        let rewrite_lsn = version.state.rewrites.open_target.map(|target| target.lsn);
        let removals = version.state.relations.iter().flat_map(|(id, relation)| {
            let is_dropped = relation.is_dropped_at(horizon_lsn);
            // The images go first: a truncation must outlive those that it masks.
            let expired_entries = (!is_dropped).then(|| {
                let changes = relation
                    .list_expired_changes(horizon_lsn, rewrite_lsn)
                    .into_iter();
                (relation
                    .iter_expired_images(horizon_lsn)
                    .map(Removal::Image))
                .chain(changes.map(Removal::Change))
            });
            (is_dropped.then_some(Removal::Relation).into_iter())
                .chain(expired_entries.into_iter().flatten())
                .map(move |removal| (*id, removal))
        });
        // Batches span relations: an update for each of thousands would hold up the apply thread.
        split_into_batches(removals, PRUNE_BATCH_SIZE).try_for_each(|batch| {
            self.update_version(|Version { state, .. }, _| {
                let mut removals = batch.into_iter().peekable();
                while let Some((id, removal)) = removals.next() {
                    match removal {
                        Removal::Image(page) => {
                            let mut pages = vec![page];
                            while let Some((next_id, Removal::Image(page))) = removals.peek()
                                && *next_id == id
                            {
                                pages.push(*page);
                                removals.next();
                            }
                            (Arc::make_mut(&mut state.relations[&id]).pages).remove_all(&pages);
                        }
                        Removal::Change(change) => {
                            Arc::make_mut(&mut state.relations[&id]).remove_change(change);
                        }
                        Removal::Relation if state.get_relation(id).is_none() => {
                            state.remove_relation(id);
                        }
                        Removal::Relation => {}
                    }
                }
            })
        })
    }

    /// Returns the files to compact, emptiest first. They are sealed, so they gain no reference.
    pub fn plan_compaction(&self, urgency: Urgency) -> Vec<FileUsage> {
        // The sizes are read first, or images appended during the scan would count as garbage.
        let files = self.get_version().files.clone();
        let file_sizes: Vec<_> = files
            .values()
            .map(|file| (file.id, file.count_image_bytes()))
            .collect();
        let mut live_sizes = BTreeMap::<FileId, u64>::new();
        for image in self.get_version().state.iter_stored_images() {
            *live_sizes.entry(image.file).or_default() += u64::from(image.length);
        }
        let usages = file_sizes.into_iter().map(|(id, image_bytes)| FileUsage {
            id,
            image_bytes,
            live_bytes: live_sizes.get(&id).map_or(0, |size| image_bytes.min(*size)),
        });
        let selected_files = select_files(usages.collect(), urgency);

        let mut appender = self.appender.lock();
        if selected_files
            .iter()
            .any(|file| file.id == appender.active_id)
        {
            appender.seal_active_file();
        }
        selected_files
    }

    /// Copies images of `version` to the active file. Returns the files of the bad images, which stay
    /// where they are: their read may succeed later.
    pub fn copy_images(
        &self,
        version: &Version,
        entries: &[(RelationId, PageEntry)],
    ) -> StorageResult<BTreeSet<FileId>> {
        let (mut runs, mut kept_file_ids) = (Vec::new(), BTreeSet::new());
        for run in entries.chunk_by(|first, second| first.0 == second.0) {
            let (id, entries) = (
                run[0].0,
                Vec::from_iter(run.iter().map(|(_, entry)| *entry)),
            );
            let (mut copied_entries, mut images) = (Vec::new(), Vec::new());
            for (entry, image) in entries
                .iter()
                .zip(self.read_images_for_copy(version, id, &entries))
            {
                let Ok(Some(image)) = image else {
                    kept_file_ids.insert(entry.1.file);
                    continue;
                };
                (version.files[&entry.1.file].copied_blocks.lock()).insert_image(&entry.1);
                copied_entries.push(*entry);
                images.push(image);
            }
            runs.push((id, copied_entries, images));
        }
        pagestage_fault::hit("database.compaction.copy");
        self.update_version(|current, batch| {
            for (id, entries, images) in &runs {
                current.state.relocate_images(*id, entries, images, batch);
            }
        })?;
        Ok(kept_file_ids)
    }

    /// Frees the disk blocks that hold only pruned, overwritten and aborted images, for a disk that
    /// has no room for compaction's copies or its checkpoint.
    ///
    /// The last checkpoint or an open view may still reference them. Those images then fail their
    /// hash like any damaged one, and only until the replica applies the committed entries that
    /// released them. Copied images stay: no log entry would release them after a crash.
    ///
    /// With `retained`, the same holds for relations whose release this replica has not applied.
    pub fn punch_garbage(&self, retained: Option<&RetainedRelations>) -> StorageResult<()> {
        // Without the lock, a file could have images that only the next version references.
        let appender = self.appender.lock();
        let version = self.get_version();
        let mut used_blocks = BTreeMap::<FileId, (DiskBlockSet, u64)>::new();
        for file in version.files.values() {
            file.truncate_unused_space()?;
            let blocks = file.copied_blocks.lock().clone();
            used_blocks.insert(file.id, (blocks, file.get_size_bytes()));
        }
        drop(appender);
        let released_ids = retained.map_or_else(BTreeSet::new, |retained| {
            retained.list_released_relations(&version.state)
        });
        let entries = version.state.iter_stored_entries();
        for (_, (_, image)) in entries.filter(|(id, _)| !released_ids.contains(id)) {
            (used_blocks.entry(image.file)).and_modify(|(blocks, _)| blocks.insert_image(&image));
        }
        for (id, (blocks, file_bytes)) in used_blocks {
            for gap in blocks.list_gaps(file_bytes) {
                version.files[&id].punch_hole(gap)?;
            }
        }
        Ok(())
    }

    /// Removes files whose images were all copied from the current version, and returns them for
    /// reuse or deletion.
    pub fn release_files(&self, file_ids: &BTreeSet<FileId>) -> StorageResult<Vec<Arc<ImageFile>>> {
        // The previous checkpoint references the files, and a crash would need them. The files
        // stay listed until this succeeds, so that the next plan retries after a failure.
        self.checkpoint_current_version()?;
        self.update_version(|current, _| {
            file_ids
                .iter()
                .filter_map(|id| current.files.remove(id))
                .collect()
        })
    }
}
