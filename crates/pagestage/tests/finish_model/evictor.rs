//! A process that writes a dirty buffer: `StorageManager::write`.

use crate::store::Record;
use crate::system::{CacheEntry, RelationState, System, require_condition};
use crate::{Bug, FinishModel};

/// The step that an evictor runs next. Unless idle, it holds the host's buffer lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum EvictorStep {
    Idle,
    ResolveCacheMiss,
    AcquireFence {
        cached_state: RelationState,
    },
    RecheckState {
        cached_state: RelationState,
    },
    LockPage,
    WriteFileAndMarkDirty,
    UnlockPage,
    AppendRecord,
    ReleaseFence,
    /// Killed. Recovery releases its fence, and another process redoes the write (F6).
    AwaitRecovery,
}

impl EvictorStep {
    pub fn holds_fence(self) -> bool {
        !matches!(
            self,
            Self::Idle | Self::ResolveCacheMiss | Self::AcquireFence { .. }
        )
    }
}

impl System {
    pub fn step_evictor(&mut self, model: FinishModel, index: usize) -> Option<EvictorStep> {
        use EvictorStep::*;
        let page = &mut self.pages[index];
        Some(match page.evictor {
            Idle => {
                require_condition(page.buffer_version != page.written_version)?;
                match self.cache_entry {
                    CacheEntry::Pinned => AcquireFence {
                        cached_state: RelationState::Building,
                    },
                    CacheEntry::Permanent => AcquireFence {
                        cached_state: RelationState::Permanent,
                    },
                    CacheEntry::Unknown => ResolveCacheMiss,
                }
            }
            ResolveCacheMiss if self.state == RelationState::Permanent => {
                self.cache_entry = CacheEntry::Permanent;
                AcquireFence {
                    cached_state: self.state,
                }
            }
            ResolveCacheMiss => {
                // A building relation without a pin is an error; a write to an aborted one is discarded.
                self.has_eviction_failed |= self.state == RelationState::Building;
                page.written_version = page.buffer_version;
                Idle
            }
            AcquireFence { cached_state } => {
                require_condition(!self.is_fence_exclusive)?;
                RecheckState { cached_state }
            }
            RecheckState { cached_state } => {
                let skips_recheck = model.has_bug(Bug::SkipStateRecheck);
                let state = if skips_recheck {
                    cached_state
                } else {
                    self.state
                };
                match state {
                    RelationState::Building => LockPage,
                    RelationState::Permanent => AppendRecord,
                    RelationState::Aborted => ReleaseFence,
                }
            }
            LockPage => {
                page.file_version = None;
                WriteFileAndMarkDirty
            }
            WriteFileAndMarkDirty => {
                self.has_eviction_failed |= self.are_files_deleted;
                page.has_dirty_mark = true;
                UnlockPage
            }
            UnlockPage => {
                page.file_version = Some(page.buffer_version);
                ReleaseFence
            }
            AppendRecord => {
                self.log.push_back(Record::WritePage {
                    index,
                    version: page.buffer_version,
                });
                ReleaseFence
            }
            ReleaseFence => {
                page.written_version = page.buffer_version;
                Idle
            }
            AwaitRecovery => Idle,
        })
    }
}
