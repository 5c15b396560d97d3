//! The state of the model, and the actions of its environment.

use std::collections::VecDeque;

use pagestage::PublishMode;

use crate::evictor::EvictorStep;
use crate::publisher::{Publisher, PublisherStep};
use crate::store::{Record, Store};
use crate::{Bug, FinishModel, PAGE_COUNT, Version};

/// Two modifications of a page allow one before and one after it is sent.
const MAX_VERSIONS: [Version; PAGE_COUNT] = [2, 1];

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RelationState {
    /// Includes `Sealed`, which evictors treat alike.
    #[default]
    Building,
    Permanent,
    Aborted,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum CacheEntry {
    #[default]
    Pinned,
    Unknown,
    Permanent,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PageState {
    pub buffer_version: Version,
    /// The version of the last write that returned. The buffer is dirty while the two differ.
    pub written_version: Version,
    /// `None` while the page lock is held, also by a dead process: the image may be torn.
    pub file_version: Option<Version>,
    pub has_dirty_mark: bool,
    pub evictor: EvictorStep,
}

impl Default for PageState {
    fn default() -> Self {
        Self {
            buffer_version: 0,
            written_version: 0,
            file_version: Some(0),
            has_dirty_mark: false,
            evictor: EvictorStep::Idle,
        }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
pub struct System {
    pub state: RelationState,
    pub cache_entry: CacheEntry,
    pub is_fence_exclusive: bool,
    pub pages: [PageState; PAGE_COUNT],
    pub publisher: Publisher,
    pub is_abort_logged: bool,
    pub is_fence_drained: bool,
    pub are_files_deleted: bool,
    /// Records that are not yet durable.
    pub log: VecDeque<Record>,
    pub store: Store,

    // History, which the properties read.
    pub sealed_versions: [Version; PAGE_COUNT],
    pub is_commit_reported: bool,
    pub is_abort_reported: bool,
    pub has_eviction_failed: bool,
    pub was_evictor_killed: bool,
    pub has_crashed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    StepEvictor(usize),
    StepPublisher,
    StepCleanup,
    ApplyRecord,
    /// The publisher runs a pass over late writes instead of taking the fence.
    BeginExtraPass,
    BeginEarlyPage(usize),
    FailEarlyPage,
    RepeatEarlyExtent(usize),
    /// The builder truncates the last page and extends the relation again.
    TruncateAndExtend,
    ModifyBuffer(usize),
    EvictCacheEntry,
    AbortBuild,
    KillEvictor(usize),
    CrashNode,
}

impl Action {
    pub fn list_all() -> impl Iterator<Item = Self> {
        use Action::*;
        (0..PAGE_COUNT)
            .flat_map(|index| [StepEvictor(index), ModifyBuffer(index), KillEvictor(index)])
            .chain(
                (0..PAGE_COUNT).flat_map(|index| [BeginEarlyPage(index), RepeatEarlyExtent(index)]),
            )
            .chain([
                FailEarlyPage,
                TruncateAndExtend,
                StepPublisher,
                StepCleanup,
                ApplyRecord,
                BeginExtraPass,
                EvictCacheEntry,
                AbortBuild,
                CrashNode,
            ])
    }

    /// Returns whether the action happens sooner or later once it is enabled.
    pub fn is_guaranteed(self) -> bool {
        matches!(
            self,
            Self::StepEvictor(_) | Self::StepPublisher | Self::StepCleanup | Self::ApplyRecord
        )
    }
}

/// With `?`, disables an action unless `condition` holds.
pub fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl System {
    /// Returns `None` if `action` is not enabled.
    pub fn apply_action(&mut self, model: FinishModel, action: Action) -> Option<()> {
        require_condition(!self.has_crashed)?;
        match action {
            Action::StepEvictor(index) => {
                self.pages[index].evictor = self.step_evictor(model, index)?
            }
            Action::StepPublisher => self.publisher.step = self.step_publisher(model)?,
            Action::BeginExtraPass => self.publisher.step = self.begin_extra_pass(model)?,
            Action::BeginEarlyPage(index) => {
                self.publisher.step = self.begin_early_page(model, index)?
            }
            Action::FailEarlyPage => self.publisher.step = self.fail_early_page(model)?,
            Action::RepeatEarlyExtent(index) => self.repeat_early_extent(index)?,
            // The zero page counts as the next version. It has no dirty mark and needs no write.
            Action::TruncateAndExtend => {
                let index = PAGE_COUNT - 1;
                let page = &mut self.pages[index];
                require_condition(
                    model.mode == PublishMode::Overlapped
                        && matches!(
                            self.publisher.step,
                            PublisherStep::Seal | PublisherStep::EndEarlyPage(_)
                        )
                        && page.evictor == EvictorStep::Idle
                        && page.buffer_version < MAX_VERSIONS[index],
                )?;
                page.buffer_version += 1;
                page.written_version = page.buffer_version;
                (page.file_version, page.has_dirty_mark) = (Some(page.buffer_version), false);
                self.publisher.is_truncated[index] = true;
            }
            Action::StepCleanup => self.step_cleanup(model)?,
            Action::ApplyRecord => self.store.apply_record(self.log.pop_front()?),
            // After the seal, this is the source of late writes.
            Action::ModifyBuffer(index) => {
                let page = &mut self.pages[index];
                require_condition(
                    page.evictor == EvictorStep::Idle && page.buffer_version < MAX_VERSIONS[index],
                )?;
                page.buffer_version += 1;
            }
            Action::EvictCacheEntry => {
                require_condition(
                    self.cache_entry == CacheEntry::Permanent || model.has_bug(Bug::SkipCachePin),
                )?;
                self.cache_entry = CacheEntry::Unknown;
            }
            Action::AbortBuild => {
                require_condition(self.state == RelationState::Building)?;
                (self.state, self.is_abort_reported) = (RelationState::Aborted, true);
            }
            // A kill outside the fence leaves nothing behind, and equals a write that never began.
            Action::KillEvictor(index) => {
                require_condition(
                    !self.was_evictor_killed && self.pages[index].evictor.holds_fence(),
                )?;
                (self.pages[index].evictor, self.was_evictor_killed) =
                    (EvictorStep::AwaitRecovery, true);
            }
            Action::CrashNode => self.crash_and_restart(),
        }
        Some(())
    }

    pub fn is_fence_free(&self, model: FinishModel) -> bool {
        model.has_bug(Bug::SkipFence) || !self.pages.iter().any(|page| page.evictor.holds_fence())
    }

    pub fn unpin_relation(&mut self) {
        if self.cache_entry == CacheEntry::Pinned {
            self.cache_entry = CacheEntry::Unknown;
        }
    }

    fn step_cleanup(&mut self, model: FinishModel) -> Option<()> {
        require_condition(self.state != RelationState::Building && !self.are_files_deleted)?;
        if self.state == RelationState::Aborted && !self.is_abort_logged {
            self.is_abort_logged = true;
            self.unpin_relation();
            self.log.push_back(Record::AbortBuild);
        } else if !self.is_fence_drained {
            require_condition(self.publisher.step == PublisherStep::Ended)?;
            require_condition(self.is_fence_free(model) || model.has_bug(Bug::DeleteWithoutDrain))?;
            self.is_fence_drained = true;
        } else {
            self.are_files_deleted = true;
        }
        Some(())
    }

    /// Memory and the undurable log are lost. The new epoch aborts an open build, and staging is emptied.
    fn crash_and_restart(&mut self) {
        self.store.apply_record(Record::AbortBuild);
        *self = Self {
            store: self.store,
            sealed_versions: self.sealed_versions,
            is_commit_reported: self.is_commit_reported,
            is_abort_reported: self.is_abort_reported,
            are_files_deleted: true,
            has_crashed: true,
            ..Self::default()
        };
    }
}
