//! A single-writer register: one page, one fork size or one catalog entry.
//!
//! A client does not know the LSN of its write, only bounds on it. The store's answers are right if
//! some choice of LSNs within those bounds, in the order of the writes, explains all of them.

use std::ops::RangeInclusive;

use pagestage_proto::Lsn;

use crate::history::{Event, Operation};

/// An LSN that no log reaches.
pub const NEVER: Lsn = Lsn(u64::MAX);

#[derive(Clone)]
pub struct Write<'a> {
    pub event: &'a Event,
    /// More than one value only if the call died before it returned the generation that it created.
    pub values: RangeInclusive<u64>,
    /// The write is invisible below this LSN.
    pub min_lsn: Lsn,
    /// The write has taken effect at this LSN. [`NEVER`] if it was not acknowledged as durable.
    pub max_lsn: Lsn,
}

/// What a read says about a register.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Observation {
    Equal(u64),
    NotEqual(u64),
}

impl Observation {
    fn is_satisfied_by(self, values: &RangeInclusive<u64>) -> bool {
        match self {
            Self::Equal(value) => values.contains(&value),
            Self::NotEqual(value) => *values != (value..=value),
        }
    }
}

/// A read that no write explains.
pub struct Mismatch<'a> {
    pub event: &'a Event,
    pub observation: Observation,
    /// The oldest write that the read was allowed to return, or `None` for the initial zero.
    pub expected: Option<&'a Event>,
}

/// A register whose initial value is zero.
#[derive(Default)]
pub struct Register<'a> {
    /// Sorted by epoch and start time.
    pub writes: Vec<Write<'a>>,
    pub store_reads: Vec<(Lsn, Observation, &'a Event)>,
    pub local_reads: Vec<(Observation, &'a Event)>,
}

impl<'a> Register<'a> {
    /// Returns the possible values, and the last write, after `write_count` writes.
    fn get_state(&self, write_count: usize) -> (RangeInclusive<u64>, Option<&Write<'a>>) {
        let write = self.writes[..write_count].last();
        (write.map_or(0..=0, |write| write.values.clone()), write)
    }

    /// Assigns to each LSN that was read the earliest write that explains it. That choice leaves
    /// the most freedom for higher LSNs, so it fails only if every choice does.
    pub fn check_store_reads(&mut self) -> Option<Mismatch<'a>> {
        self.store_reads.sort_by_key(|(lsn, ..)| *lsn);
        let mut acknowledgements: Vec<_> = self
            .writes
            .iter()
            .map(|write| write.max_lsn)
            .zip(1..)
            .collect();
        acknowledgements.sort_unstable();
        let mut acknowledgements = acknowledgements.into_iter().peekable();
        let mut applied_count = 0;
        for reads in self
            .store_reads
            .chunk_by(|first, second| first.0 == second.0)
        {
            let lsn = reads[0].0;
            while let Some((_, write_count)) =
                acknowledgements.next_if(|(max_lsn, _)| *max_lsn <= lsn)
            {
                applied_count = applied_count.max(write_count);
            }
            let find_state = |reads: &[(Lsn, Observation, &Event)]| {
                (applied_count..=self.writes.len()).find(|&write_count| {
                    let (values, write) = self.get_state(write_count);
                    write.is_none_or(|write| write.min_lsn <= lsn)
                        && reads
                            .iter()
                            .all(|(_, observation, _)| observation.is_satisfied_by(&values))
                })
            };
            let Some(write_count) = find_state(reads) else {
                let index =
                    (0..reads.len()).find(|&index| find_state(&reads[..=index]).is_none())?;
                let (_, observation, event) = reads[index];
                let expected_count = find_state(&reads[..index]).unwrap_or(applied_count);
                return Some(Mismatch {
                    event,
                    observation,
                    expected: self.get_state(expected_count).1.map(|write| write.event),
                });
            };
            applied_count = write_count;
        }
        None
    }

    /// A read on the writer's node returns the last write that completed in its epoch or became
    /// durable in an earlier one, or a later write with an unknown outcome. A direct read may also
    /// return a write that it overlaps.
    pub fn check_local_reads(&self) -> Option<Mismatch<'a>> {
        self.local_reads.iter().find_map(|&(observation, event)| {
            let get_order = |event: &Event| (event.epoch, event.start_time, event.end_time);
            let may_overlap = matches!(event.operation, Operation::ReadDirect(_));
            let write_count = self.writes.partition_point(|write| match may_overlap {
                true => {
                    (write.event.epoch, write.event.start_time) <= (event.epoch, event.end_time)
                }
                false => get_order(write.event) < get_order(event),
            });
            for write in self.writes[..write_count].iter().rev() {
                let (is_possible, is_certain) = if write.event.epoch == event.epoch {
                    let overlaps = may_overlap && write.event.end_time >= event.start_time;
                    (true, write.event.get_output().is_some() && !overlaps)
                } else {
                    (write.min_lsn != NEVER, write.max_lsn != NEVER)
                };
                if is_possible && observation.is_satisfied_by(&write.values) {
                    return None;
                }
                if is_certain {
                    return Some(Mismatch {
                        event,
                        observation,
                        expected: Some(write.event),
                    });
                }
            }
            (!observation.is_satisfied_by(&(0..=0))).then_some(Mismatch {
                event,
                observation,
                expected: None,
            })
        })
    }
}
