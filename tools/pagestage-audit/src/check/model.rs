//! Translates the events of one database into writes and reads of registers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pagestage::{Error, RelationKind};
use pagestage_proto::{
    Epoch, Fork, ForkSizes, Generation, Lsn, ReadPoint, RelationId, RelationNumber, StoreError,
};

use super::builds::{Builds, is_refused};
use super::register::{Mismatch, NEVER, Observation, Register, Write};
use super::timeline::{Timeline, get_reported_lsn};
use super::{CheckReport, Property};
use crate::history::page::{Version, ZERO_VERSION};
use crate::history::{Blocks, Event, Operation, Output};

/// The value of a catalog register while no relation has the number.
const NO_GENERATION: u64 = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Address {
    /// The generation that every node finds under a number.
    PublicCatalog(RelationNumber),
    /// The generation that the writer finds, which may be provisional or local-only.
    WriterCatalog(RelationNumber),
    ForkSize(RelationId, Fork),
    Page(RelationId, Fork, u32),
}

struct Model<'a, 'b> {
    timeline: &'b Timeline<'a>,
    builds: &'b Builds<'a>,
    report: &'b mut CheckReport,
    /// The successful flushes of each relation, by start time.
    flushes: BTreeMap<(RelationId, Epoch), Vec<(&'a Event, Lsn)>>,
    registers: BTreeMap<Address, Register<'a>>,
}

/// Checks every lookup and page read in `events`, which are sorted by start time.
pub fn check_reads<'a>(
    events: &[&'a Event],
    timeline: &Timeline<'a>,
    builds: &Builds<'a>,
    report: &mut CheckReport,
) {
    let mut model = Model {
        timeline,
        builds,
        report,
        flushes: BTreeMap::new(),
        registers: BTreeMap::new(),
    };
    for &event in events {
        if let (Operation::Flush(relation), Some(Output::Durable(lsn))) =
            (&event.operation, event.get_output())
        {
            model
                .flushes
                .entry((*relation, event.epoch))
                .or_default()
                .push((event, *lsn));
        }
    }
    // A replaced writer may run after its successor, but its writes precede the successor's.
    let mut events = events.to_vec();
    events.sort_by_key(|event| event.epoch);
    for event in events {
        model.add_writes(event);
        model.add_reads(event);
    }
    for (address, mut register) in std::mem::take(&mut model.registers) {
        if let Some(mismatch) = register
            .check_store_reads()
            .or_else(|| register.check_local_reads())
        {
            model.report_mismatch(address, &mismatch);
        }
    }
}

impl<'a> Model<'a, '_> {
    fn get_register(&mut self, address: Address) -> &mut Register<'a> {
        self.registers.entry(address).or_default()
    }

    /// Returns the LSN of the first flush or commit that covers the completed change `event`.
    fn find_durable_lsn(&self, event: &Event, relation: RelationId) -> Option<Lsn> {
        event.get_output()?;
        if let Some(build) = self.builds.find_build(relation.generation)
            && build
                .finish
                .is_none_or(|finish| event.end_time <= finish.start_time)
        {
            return build.get_commit_lsn();
        }
        let flushes = self.flushes.get(&(relation, event.epoch))?;
        let index = flushes.partition_point(|(flush, _)| flush.start_time < event.end_time);
        flushes.get(index).map(|(_, lsn)| *lsn)
    }

    /// Returns the LSNs between which the change `event` takes effect in the store.
    fn compute_bounds(
        &mut self,
        event: &Event,
        relation: Option<RelationId>,
    ) -> RangeInclusive<Lsn> {
        let is_local_only = matches!(
            event.operation,
            Operation::Create(_, RelationKind::LocalOnly)
        ) || relation
            .is_some_and(|relation| self.builds.is_local_only(relation.generation));
        let min_lsn = if is_local_only || self.timeline.is_fenced(event) {
            NEVER
        } else {
            self.timeline.get_known_lsn(event).next()
        };
        let max_lsn = relation
            .and_then(|relation| self.find_durable_lsn(event, relation))
            .unwrap_or(NEVER);
        if max_lsn < min_lsn {
            let cause = if min_lsn == NEVER {
                "its writer had been replaced"
            } else {
                "that LSN was durable before the call"
            };
            self.report.add_violation(
                Property::P5,
                format!("a change was acknowledged at LSN {max_lsn}, although {cause}: {event}"),
            );
        }
        self.report.add_count(
            if max_lsn == NEVER {
                "changes_unacknowledged"
            } else {
                "changes_acknowledged"
            },
            1,
        );
        min_lsn..=max_lsn
    }

    fn add_write(
        &mut self,
        event: &'a Event,
        address: Address,
        values: RangeInclusive<u64>,
        bounds: &RangeInclusive<Lsn>,
    ) {
        let (min_lsn, max_lsn) = (*bounds.start(), *bounds.end());
        self.get_register(address).writes.push(Write {
            event,
            values,
            min_lsn,
            max_lsn,
        });
    }

    fn add_catalog_writes(
        &mut self,
        event: &'a Event,
        number: RelationNumber,
        values: RangeInclusive<u64>,
        bounds: &RangeInclusive<Lsn>,
    ) {
        self.add_write(
            event,
            Address::PublicCatalog(number),
            values.clone(),
            bounds,
        );
        self.add_write(event, Address::WriterCatalog(number), values, bounds);
    }

    fn add_block_writes(
        &mut self,
        event: &'a Event,
        blocks: &Blocks,
        version: Option<Version>,
        block_count: Option<u32>,
    ) {
        let bounds = self.compute_bounds(event, Some(blocks.relation));
        if let Some(version) = version {
            for block in blocks.range.clone() {
                self.add_write(
                    event,
                    Address::Page(blocks.relation, blocks.fork, block),
                    version..=version,
                    &bounds,
                );
            }
        }
        if let Some(block_count) = block_count.map(u64::from) {
            self.add_write(
                event,
                Address::ForkSize(blocks.relation, blocks.fork),
                block_count..=block_count,
                &bounds,
            );
        }
    }

    fn add_writes(&mut self, event: &'a Event) {
        let to_values = |relation: &RelationId| relation.generation.0..=relation.generation.0;
        match &event.operation {
            // A failed write of several pages may have changed some of them.
            Operation::Write(blocks, version) | Operation::WriteDirect(blocks, version) => {
                self.add_block_writes(event, blocks, Some(*version), None)
            }
            _ if is_refused(event) => {}
            Operation::Extend(blocks) => {
                self.add_block_writes(event, blocks, None, Some(blocks.range.end))
            }
            Operation::Truncate(blocks) => {
                self.add_block_writes(event, blocks, Some(ZERO_VERSION), Some(blocks.range.start))
            }
            Operation::Create(number, _) => {
                let (relation, values) = match event.get_output() {
                    Some(Output::Created(relation)) => (Some(*relation), to_values(relation)),
                    _ => (
                        None,
                        Generation::new(event.epoch, 0).0
                            ..=Generation::new(event.epoch, u32::MAX).0,
                    ),
                };
                let bounds = self.compute_bounds(event, relation);
                self.add_catalog_writes(event, *number, values, &bounds);
            }
            Operation::Drop(relation) => {
                let bounds = self.compute_bounds(event, Some(*relation));
                self.add_catalog_writes(
                    event,
                    relation.number,
                    NO_GENERATION..=NO_GENERATION,
                    &bounds,
                );
            }
            Operation::Expose(relation) => {
                let bounds = self.compute_bounds(event, Some(*relation));
                self.add_write(
                    event,
                    Address::PublicCatalog(relation.number),
                    to_values(relation),
                    &bounds,
                );
            }
            Operation::Finish(relation) => {
                let build = self
                    .builds
                    .find_build(relation.generation)
                    .expect("every finish has a build history");
                let bounds = match build.get_commit_lsn() {
                    Some(commit_lsn) => commit_lsn..=commit_lsn,
                    None if build.is_aborted() => NEVER..=NEVER,
                    None => self.compute_bounds(event, None),
                };
                if build.is_provisional {
                    self.add_write(
                        event,
                        Address::WriterCatalog(relation.number),
                        to_values(relation),
                        &bounds,
                    );
                } else {
                    self.add_catalog_writes(event, relation.number, to_values(relation), &bounds);
                }
            }
            _ => {}
        }
    }

    /// `lsn` is `None` for a read of the writer's own view.
    fn add_read(
        &mut self,
        event: &'a Event,
        lsn: Option<Lsn>,
        address: Address,
        observation: Observation,
    ) {
        let register = self.get_register(address);
        match lsn {
            Some(lsn) => register.store_reads.push((lsn, observation, event)),
            None => register.local_reads.push((observation, event)),
        }
    }

    fn add_lookup(
        &mut self,
        event: &'a Event,
        lsn: Option<Lsn>,
        address: Address,
        found: Option<(RelationId, ForkSizes)>,
    ) {
        let generation = found.map_or(NO_GENERATION, |(relation, _)| relation.generation.0);
        self.add_read(event, lsn, address, Observation::Equal(generation));
        if let Some((relation, fork_sizes)) = found {
            for (fork, size) in Fork::ALL.into_iter().zip(fork_sizes) {
                self.add_read(
                    event,
                    lsn,
                    Address::ForkSize(relation, fork),
                    Observation::Equal(size.unwrap_or(0).into()),
                );
            }
        }
    }

    fn add_page_reads(
        &mut self,
        event: &'a Event,
        lsn: Option<Lsn>,
        blocks: &Blocks,
        versions: &[Version],
    ) {
        self.report.add_count("pages_read", versions.len());
        for (block, version) in blocks.range.clone().zip(versions) {
            self.add_read(
                event,
                lsn,
                Address::Page(blocks.relation, blocks.fork, block),
                Observation::Equal(*version),
            );
        }
    }

    fn add_reads(&mut self, event: &'a Event) {
        match (&event.operation, event.get_output()) {
            (Operation::LookupLocal(number), Some(Output::LocalRelation(found))) => {
                self.add_lookup(
                    event,
                    None,
                    Address::WriterCatalog(*number),
                    found.map(|found| (found.relation, found.fork_sizes)),
                );
            }
            (Operation::Lookup(number, ..), Some(Output::Relation(lsn, found))) => {
                self.add_lookup(
                    event,
                    Some(*lsn),
                    Address::PublicCatalog(*number),
                    found.map(|found| (found.relation, found.fork_sizes)),
                );
            }
            (
                Operation::ReadLocal(blocks) | Operation::ReadDirect(blocks),
                Some(Output::LocalPages(versions)),
            ) => self.add_page_reads(event, None, blocks, versions),
            (Operation::Read(blocks, at, _), _) => self.add_store_read(event, blocks, *at),
            _ => {}
        }
    }

    /// A refusal is an answer too: it states that the relation or the block does not exist.
    fn add_store_read(&mut self, event: &'a Event, blocks: &Blocks, at: ReadPoint) {
        let lsn = match (get_reported_lsn(event), at) {
            (Some(lsn), _) | (None, ReadPoint::At(lsn)) => Some(lsn),
            _ => return,
        };
        let (catalog, generation) = (
            Address::PublicCatalog(blocks.relation.number),
            blocks.relation.generation.0,
        );
        match &event.result {
            Some(Ok(Output::Pages(_, versions))) => {
                self.add_read(event, lsn, catalog, Observation::Equal(generation));
                self.add_page_reads(event, lsn, blocks, versions);
            }
            Some(Err(
                Error::RelationNotFound(_) | Error::Store(StoreError::RelationNotFound { .. }),
            )) => {
                self.add_read(event, lsn, catalog, Observation::NotEqual(generation));
            }
            Some(Err(
                Error::BlockOutOfRange { block_count, .. }
                | Error::Store(StoreError::BlockOutOfRange { block_count, .. }),
            )) => {
                self.add_read(
                    event,
                    lsn,
                    Address::ForkSize(blocks.relation, blocks.fork),
                    Observation::Equal((*block_count).into()),
                );
            }
            _ => {}
        }
    }

    fn report_mismatch(
        &mut self,
        address: Address,
        &Mismatch {
            event,
            observation,
            expected,
        }: &Mismatch<'_>,
    ) {
        let generation = match (address, observation) {
            (Address::Page(relation, ..) | Address::ForkSize(relation, _), _) => {
                relation.generation
            }
            (_, Observation::Equal(value) | Observation::NotEqual(value)) => Generation(value),
        };
        let is_local_read = matches!(event.operation, Operation::ReadLocal(_));
        let property = match self.builds.find_build(generation) {
            Some(build)
                if is_local_read
                    && build
                        .finish
                        .is_none_or(|finish| event.start_time < finish.start_time) =>
            {
                Property::P3
            }
            _ if matches!(event.operation, Operation::ReadDirect(_)) => Property::L2,
            Some(build) if build.is_aborted() => Property::P2,
            Some(_) => Property::P1,
            None if self.builds.is_local_only(generation) => Property::P3,
            None if expected
                .is_some_and(|write| matches!(write.operation, Operation::Finish(_))) =>
            {
                Property::P1
            }
            None => Property::P5,
        };
        let expected = expected.map_or("the initial value 0".to_owned(), |write| {
            format!("the effect of {write}")
        });
        self.report.add_violation(
            property,
            format!("{address:?} is {observation:?} in {event}; expected {expected}"),
        );
    }
}
