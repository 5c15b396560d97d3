//! The service's publisher thread: `publish_build`.

use pagestage::PublishMode;

use crate::store::Record;
use crate::system::{RelationState, System, require_condition};
use crate::{Bug, FinishModel, PAGE_COUNT, Version};

/// The step that the publisher runs next.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum PublisherStep {
    #[default]
    Seal,
    /// Reads and uploads a page whose dirty mark it has cleared, before the seal (F7).
    EndEarlyPage(usize),
    AwaitFlush,
    /// Clears the page's dirty mark.
    BeginPage(usize),
    /// Reads and sends the page.
    EndPage(usize),
    AcquireFence,
    CheckRemainder,
    FlipState,
    AppendCommit,
    ReleaseFence,
    AwaitDurability,
    Ended,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Publisher {
    pub step: PublisherStep,
    has_completed_pass: bool,
    has_run_extra_pass: bool,
    /// The pages that the current pass has yet to begin.
    is_listed: [bool; PAGE_COUNT],
    /// The pages that the first pass after the seal can leave out.
    pub has_early_extent: [bool; PAGE_COUNT],
    /// The pages that a truncation has removed since the publisher last looked.
    pub is_truncated: [bool; PAGE_COUNT],
    /// Stands for the digest.
    sent_versions: [Version; PAGE_COUNT],
}

impl System {
    pub fn step_publisher(&mut self, model: FinishModel) -> Option<PublisherStep> {
        use PublisherStep::*;
        let clears_first = !model.has_bug(Bug::ClearDirtyMarkAfterRead);
        let is_aborted = self.state == RelationState::Aborted;
        Some(match self.publisher.step {
            Seal | AwaitFlush | AcquireFence if is_aborted => self.end_publisher(),
            FlipState if is_aborted && !model.has_bug(Bug::FlipWithoutCompareAndSwap) => {
                self.end_publisher()
            }
            Seal => {
                self.sealed_versions = self.pages.map(|page| page.buffer_version);
                AwaitFlush
            }
            EndEarlyPage(index) => {
                self.clear_or_send_page(model, index, false);
                self.publisher.has_early_extent[index] = true;
                Seal
            }
            AwaitFlush => {
                let is_flushed = self
                    .pages
                    .iter()
                    .zip(self.sealed_versions)
                    .all(|(page, version)| page.written_version >= version);
                require_condition(is_flushed || model.has_bug(Bug::SkipFlush))?;
                self.discard_truncated_extents(model);
                if model.uses_extents() {
                    self.begin_pass()
                } else {
                    AcquireFence
                }
            }
            BeginPage(index) => {
                self.clear_or_send_page(model, index, clears_first);
                EndPage(index)
            }
            EndPage(index) => {
                self.clear_or_send_page(model, index, !clears_first);
                self.continue_pass()
            }
            AcquireFence => {
                require_condition(self.is_fence_free(model))?;
                self.is_fence_exclusive = true;
                self.begin_pass()
            }
            CheckRemainder if self.pages.iter().any(|page| page.has_dirty_mark) => {
                self.is_fence_exclusive = false;
                AcquireFence
            }
            CheckRemainder => FlipState,
            FlipState => {
                self.state = RelationState::Permanent;
                self.is_fence_exclusive = !model.has_bug(Bug::ReleaseFenceBeforeCommitRecord);
                AppendCommit
            }
            AppendCommit => {
                self.log.push_back(Record::CommitBuild {
                    versions: self.publisher.sent_versions,
                });
                self.unpin_relation();
                ReleaseFence
            }
            ReleaseFence => {
                self.is_fence_exclusive = false;
                AwaitDurability
            }
            AwaitDurability => {
                require_condition(
                    !self
                        .log
                        .iter()
                        .any(|record| matches!(record, Record::CommitBuild { .. })),
                )?;
                self.is_commit_reported = true;
                self.end_publisher()
            }
            Ended => return None,
        })
    }

    pub fn begin_extra_pass(&mut self, model: FinishModel) -> Option<PublisherStep> {
        let Publisher {
            step,
            has_run_extra_pass,
            ..
        } = self.publisher;
        require_condition(
            model.uses_extents() && step == PublisherStep::AcquireFence && !has_run_extra_pass,
        )?;
        self.publisher.has_run_extra_pass = true;
        Some(self.begin_pass())
    }

    pub fn begin_early_page(&mut self, model: FinishModel, index: usize) -> Option<PublisherStep> {
        require_condition(
            model.mode == PublishMode::Overlapped
                && self.publisher.step == PublisherStep::Seal
                && self.state == RelationState::Building,
        )?;
        self.discard_truncated_extents(model);
        self.clear_or_send_page(model, index, true);
        Some(PublisherStep::EndEarlyPage(index))
    }

    /// The page is read, and its extent does not reach the store.
    pub fn fail_early_page(&mut self, model: FinishModel) -> Option<PublisherStep> {
        let PublisherStep::EndEarlyPage(index) = self.publisher.step else {
            return None;
        };
        let image = self.store.images[index];
        self.clear_or_send_page(model, index, false);
        self.store.images[index] = image;
        self.publisher.has_early_extent[index] = model.has_bug(Bug::KeepFailedExtent);
        Some(PublisherStep::Seal)
    }

    fn discard_truncated_extents(&mut self, model: FinishModel) {
        for index in 0..PAGE_COUNT {
            if std::mem::take(&mut self.publisher.is_truncated[index])
                && !model.has_bug(Bug::KeepTruncatedExtent)
            {
                self.publisher.has_early_extent[index] = false;
                self.publisher.sent_versions[index] = 0;
            }
        }
    }

    fn begin_pass(&mut self) -> PublisherStep {
        self.publisher.is_listed = match self.publisher.has_completed_pass {
            true => self.pages.map(|page| page.has_dirty_mark),
            false => self.publisher.has_early_extent.map(|is_sent| !is_sent),
        };
        self.continue_pass()
    }

    /// The first pass after the seal repeats the extent of a page that has changed.
    pub fn repeat_early_extent(&mut self, index: usize) -> Option<()> {
        require_condition(self.publisher.step == PublisherStep::AwaitFlush)?;
        require_condition(std::mem::take(&mut self.publisher.has_early_extent[index]))
    }

    fn continue_pass(&mut self) -> PublisherStep {
        if let Some(index) = self.publisher.is_listed.iter_mut().position(std::mem::take) {
            return PublisherStep::BeginPage(index);
        }
        self.publisher.has_completed_pass = true;
        if self.is_fence_exclusive {
            PublisherStep::CheckRemainder
        } else {
            PublisherStep::AcquireFence
        }
    }

    fn clear_or_send_page(&mut self, model: FinishModel, index: usize, should_clear: bool) {
        let page = &mut self.pages[index];
        if should_clear {
            page.has_dirty_mark = false;
            return;
        }
        // A locked page stays dirty. An extent has zeros in its place, and a logged pass skips it.
        page.has_dirty_mark |= page.file_version.is_none();
        let sent_version = &mut self.publisher.sent_versions[index];
        if model.uses_extents() && !self.publisher.has_completed_pass {
            *sent_version = page.file_version.unwrap_or(0);
            self.store.images[index] = Some(*sent_version);
        } else if let Some(version) = page.file_version {
            *sent_version = version;
            self.log.push_back(Record::BuildPage { index, version });
        }
    }

    fn end_publisher(&mut self) -> PublisherStep {
        (self.publisher, self.is_fence_exclusive) = (Publisher::default(), false);
        PublisherStep::Ended
    }
}
