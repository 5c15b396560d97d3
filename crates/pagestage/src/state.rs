//! The state machine of a relation.
//!
//! ```text
//! begin_build --> Building --> Sealed --> Permanent --> Dropped
//!                    |           |           ^             ^
//!                    +> Aborted <+   create -+> LocalOnly -+- LocalFailed
//! ```
//!
//! The state and its cause share one word, so a process that is killed during a transition has
//! either made all of it or none.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use pagestage_proto::AbortReason;
use pagestage_shmem::shared_struct;

use crate::Persistence;

/// The authoritative state of a catalog entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Dropped or replaced; also the state of an unused entry.
    Dropped,
    Permanent,
    LocalOnly,
    /// A write of a local-only relation failed, so its reads fail (C6).
    LocalFailed {
        errno: Option<i32>,
    },
    Building,
    /// `finish` has begun: evictions continue, and nothing else may change the relation.
    Sealed,
    Aborted {
        reason: AbortReason,
        errno: Option<i32>,
    },
}

/// A reason is stored as its index in this list. An unlisted one becomes the first.
const ABORT_REASONS: [AbortReason; 9] = [
    AbortReason::Requested,
    AbortReason::Operator,
    AbortReason::ProcessDied,
    AbortReason::StagingIo,
    AbortReason::StagingCorrupt,
    AbortReason::StagingFull,
    AbortReason::StoreFull,
    AbortReason::StoreRefused,
    AbortReason::EpochEnded,
];

impl State {
    /// Returns where writes go, or `None` if they are discarded (F4).
    pub fn get_persistence(self) -> Option<Persistence> {
        match self {
            Self::Permanent => Some(Persistence::Permanent),
            Self::LocalOnly | Self::LocalFailed { .. } => Some(Persistence::LocalOnly),
            Self::Building | Self::Sealed => Some(Persistence::Building),
            Self::Dropped | Self::Aborted { .. } => None,
        }
    }

    /// Returns whether the relation's pages are in segment files.
    pub fn is_staged(self) -> bool {
        matches!(
            self.get_persistence(),
            Some(Persistence::LocalOnly | Persistence::Building)
        )
    }

    /// Bits 0-7 are the variant, 8-15 the abort reason and 16-31 the errno.
    fn encode(self) -> u32 {
        let encode_errno = |errno: Option<i32>| (errno.unwrap_or(0) as u32) << 16;
        match self {
            Self::Dropped => 0,
            Self::Permanent => 1,
            Self::LocalOnly => 2,
            Self::LocalFailed { errno } => 3 | encode_errno(errno),
            Self::Building => 4,
            Self::Sealed => 5,
            Self::Aborted { reason, errno } => {
                let index = ABORT_REASONS.iter().position(|listed| *listed == reason);
                6 | (index.unwrap_or(0) as u32) << 8 | encode_errno(errno)
            }
        }
    }

    #[inline]
    fn decode(word: u32) -> Self {
        let errno = Some((word >> 16) as i32).filter(|errno| *errno != 0);
        match word as u8 {
            1 => Self::Permanent,
            2 => Self::LocalOnly,
            3 => Self::LocalFailed { errno },
            4 => Self::Building,
            5 => Self::Sealed,
            6 => Self::Aborted {
                reason: ABORT_REASONS[usize::from((word >> 8) as u8)],
                errno,
            },
            _ => Self::Dropped,
        }
    }
}

shared_struct! {
    /// A [`State`] in shared memory. Its methods are the only transitions; each returns whether
    /// this call made it.
    #[derive(Default)]
    pub(crate) struct AtomicState {
        word: AtomicU32,
    }
}

impl AtomicState {
    #[inline]
    pub fn load(&self) -> State {
        State::decode(self.word.load(SeqCst))
    }

    /// Gives an unused entry its first state.
    pub fn initialize(&self, state: State) {
        self.word.store(state.encode(), SeqCst);
    }

    pub fn mark_sealed(&self) -> bool {
        self.apply_transition(|state| state == State::Building, State::Sealed)
    }

    /// F3: this and [`Self::mark_aborted`] leave the same state, so exactly one of them succeeds.
    pub fn mark_committed(&self) -> bool {
        self.apply_transition(|state| state == State::Sealed, State::Permanent)
    }

    pub fn mark_aborted(&self, reason: AbortReason, errno: Option<i32>) -> bool {
        let is_source = |state| matches!(state, State::Building | State::Sealed);
        self.apply_transition(is_source, State::Aborted { reason, errno })
    }

    pub fn mark_local_failed(&self, errno: Option<i32>) -> bool {
        self.apply_transition(
            |state| state == State::LocalOnly,
            State::LocalFailed { errno },
        )
    }

    pub fn mark_dropped(&self) -> bool {
        let is_source = |state| {
            matches!(
                state,
                State::Permanent | State::LocalOnly | State::LocalFailed { .. }
            )
        };
        self.apply_transition(is_source, State::Dropped)
    }

    fn apply_transition(&self, is_source: impl Fn(State) -> bool, target: State) -> bool {
        let update = |word| is_source(State::decode(word)).then(|| target.encode());
        self.word.fetch_update(SeqCst, SeqCst, update).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sealed_state() -> AtomicState {
        let state = AtomicState::default();
        state.initialize(State::Building);
        assert!(
            !state.mark_committed(),
            "a build commits only after its seal"
        );
        assert!(state.mark_sealed());
        state
    }

    #[test]
    fn commit_excludes_abort() {
        let state = create_sealed_state();
        assert!(state.mark_committed());
        assert!(!state.mark_aborted(AbortReason::Operator, None));
        assert_eq!(state.load(), State::Permanent);
    }

    #[test]
    fn first_abort_keeps_its_cause_and_excludes_commit() {
        for reason in ABORT_REASONS {
            let state = create_sealed_state();
            assert!(state.mark_aborted(reason, Some(28)));
            assert!(!state.mark_aborted(AbortReason::Requested, None));
            assert!(!state.mark_committed());
            assert_eq!(
                state.load(),
                State::Aborted {
                    reason,
                    errno: Some(28)
                }
            );
        }
    }
}
