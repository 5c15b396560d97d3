//! The service's publisher thread: `publish_build`.

use crate::store::Record;
use crate::system::{RelationState, System, require_condition};
use crate::{Bug, FinishModel, PAGE_COUNT, Version};

/// The step that the publisher runs next.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum PublisherStep {
    #[default]
    Seal,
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
            AwaitFlush => {
                let is_flushed = self
                    .pages
                    .iter()
                    .zip(self.sealed_versions)
                    .all(|(page, version)| page.written_version >= version);
                require_condition(is_flushed || model.has_bug(Bug::SkipFlush))?;
                if model.is_streamed {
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
            model.is_streamed && step == PublisherStep::AcquireFence && !has_run_extra_pass,
        )?;
        self.publisher.has_run_extra_pass = true;
        Some(self.begin_pass())
    }

    fn begin_pass(&mut self) -> PublisherStep {
        self.publisher.is_listed = self
            .pages
            .map(|page| page.has_dirty_mark || !self.publisher.has_completed_pass);
        self.continue_pass()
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
        *sent_version = page.file_version.unwrap_or(*sent_version);
        if model.is_streamed && !self.publisher.has_completed_pass {
            self.store.images[index] = Some(*sent_version);
        } else if let Some(version) = page.file_version {
            self.log.push_back(Record::BuildPage { index, version });
        }
    }

    fn end_publisher(&mut self) -> PublisherStep {
        (self.publisher, self.is_fence_exclusive) = (Publisher::default(), false);
        PublisherStep::Ended
    }
}
