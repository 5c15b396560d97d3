//! An exhaustive check of the page cache's protocol with stateright (L2).
//!
//! The model follows `page_cache/` and its callers step by step, and must change with them. It has
//! one page and one slot, which the reclaimer may free and another key may take. Two writers, a
//! reader that fills, a truncation and the adoption of the committed build run in any interleaving.
//! The first writer may be killed, and the file may receive any older image at any time.
//!
//! A version is a position in the log, and version 0 is the committed build. The store answers with
//! any version at or after the LSN bound of the request.

use stateright::{Checker, HasDiscoveries, Model, Property};

type Version = u8;

/// A deliberate deviation from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    SkipErasure,
    SkipAnnouncement,
    SkipVersionCheck,
    SkipTagCheck,
    SkipTicket,
    SkipHashCheck,
    SkipTruncateInvalidation,
    SkipAdoptionBoundCheck,
    SkipBoundRecovery,
    BoundBeforeFill,
    ClearWordBeforeTag,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Writer,
    OtherWriter,
    Reader,
    Truncator,
    Adopter,
    Reclaimer,
}

const ROLES: [Role; 6] = [
    Role::Writer,
    Role::OtherWriter,
    Role::Reader,
    Role::Truncator,
    Role::Adopter,
    Role::Reclaimer,
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Step {
    Announce,
    IncrementVersion,
    LoadVersion,
    ScanAnnouncements,
    FindSlot,
    EraseHash,
    AppendRecord,
    RaiseBound,
    LoadBound,
    Fetch,
    RenameFile,
    LoadStagedHash,
    InsertChunk,
    StoreTicket,
    CheckTag,
    CheckVersion,
    WriteFile,
    RedeemTicket,
    EndWrite,
    MarkFreeing,
    ClearWord,
    FreeSlot,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Word {
    /// Empty or stale.
    #[default]
    Miss,
    Ticket(Role),
    Hash(Version),
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Tag {
    #[default]
    Free,
    Page,
    Freeing,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Process {
    step_index: u8,
    /// The counter's value in a fill that is not yet void.
    fill: Option<u8>,
    /// The LSN bound of a fetch, and then the version of the page in hand.
    version: Version,
    has_slot: bool,
    is_announced: bool,
    is_dead: bool,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct System {
    processes: [Process; ROLES.len()],
    last_version: Version,
    bound: Version,
    /// The newest version whose change has returned, or has been recovered.
    completed_version: Version,
    counter: u8,
    tag: Tag,
    word: Word,
    file: Option<Version>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Action {
    /// The version is the store's answer to a fetch, and zero for any other step.
    Advance(Role, Version),
    KillWriter,
    RecoverWriter,
    DamageFile(Version),
}

struct CacheModel {
    roles: &'static [Role],
    bug: Option<Bug>,
}

impl CacheModel {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn list_steps(&self, role: Role) -> Vec<Step> {
        use Step::*;
        let store = [
            InsertChunk,
            StoreTicket,
            CheckTag,
            CheckVersion,
            WriteFile,
            RedeemTicket,
        ];
        let begin_fill = [LoadVersion, ScanAnnouncements];
        match role {
            Role::Writer | Role::OtherWriter => {
                let begin_write = [
                    Announce,
                    IncrementVersion,
                    ScanAnnouncements,
                    FindSlot,
                    EraseHash,
                ];
                [
                    &begin_write[..],
                    &[AppendRecord, RaiseBound],
                    &store,
                    &[EndWrite],
                ]
                .concat()
            }
            Role::Reader if self.has_bug(Bug::BoundBeforeFill) => {
                [&[LoadBound][..], &begin_fill, &[Fetch], &store].concat()
            }
            Role::Reader => [&begin_fill[..], &[LoadBound, Fetch], &store].concat(),
            Role::Adopter => [&[RenameFile][..], &begin_fill, &[LoadStagedHash], &store].concat(),
            Role::Truncator if self.has_bug(Bug::SkipTruncateInvalidation) => {
                vec![AppendRecord, RaiseBound, EndWrite]
            }
            Role::Truncator => {
                vec![
                    AppendRecord,
                    RaiseBound,
                    IncrementVersion,
                    FindSlot,
                    EraseHash,
                    EndWrite,
                ]
            }
            Role::Reclaimer if self.has_bug(Bug::ClearWordBeforeTag) => {
                vec![ClearWord, MarkFreeing, FreeSlot]
            }
            Role::Reclaimer => vec![MarkFreeing, ClearWord, FreeSlot],
        }
    }

    /// A write holds the fence shared until it ends or is recovered, and a truncation exclusive.
    fn is_fenced_out(&self, system: &System, role: Role, step: Step) -> bool {
        let is_inside = |role: Role| {
            let step_count = self.list_steps(role).len() as u8;
            (1..step_count).contains(&system.processes[role as usize].step_index)
        };
        match (role, step) {
            (Role::Truncator, _) => is_inside(Role::Writer) || is_inside(Role::OtherWriter),
            (_, Step::Announce | Step::LoadBound) => is_inside(Role::Truncator),
            _ => false,
        }
    }

    fn run_step(&self, system: &mut System, role: Role, answer: Version) -> Option<()> {
        let mut process = system.processes[role as usize];
        let steps = self.list_steps(role);
        let step = *steps.get(usize::from(process.step_index))?;
        let answers = if step == Step::Fetch {
            process.version..=system.last_version
        } else {
            0..=0
        };
        if process.is_dead || !answers.contains(&answer) || self.is_fenced_out(system, role, step) {
            return None;
        }
        let is_filling = process.fill.is_some();
        let mut is_void = false;
        match step {
            Step::Announce => process.is_announced = !self.has_bug(Bug::SkipAnnouncement),
            Step::IncrementVersion => {
                system.counter += 1;
                process.fill = Some(system.counter);
            }
            Step::LoadVersion => process.fill = Some(system.counter),
            Step::ScanAnnouncements => {
                let is_writing = |other: &Role| system.processes[*other as usize].is_announced;
                is_void = ROLES.iter().filter(|other| **other != role).any(is_writing);
            }
            Step::FindSlot => process.has_slot = system.tag == Tag::Page,
            Step::EraseHash => {
                if std::mem::take(&mut process.has_slot) && !self.has_bug(Bug::SkipErasure) {
                    system.word = Word::Miss;
                }
            }
            Step::AppendRecord => {
                system.last_version += 1;
                process.version = system.last_version;
            }
            Step::RaiseBound => system.bound = system.bound.max(process.version),
            Step::LoadBound => process.version = system.bound,
            Step::Fetch => process.version = answer,
            Step::RenameFile => system.file = Some(0),
            Step::LoadStagedHash => {
                is_void = system.bound > 0 && !self.has_bug(Bug::SkipAdoptionBoundCheck);
            }
            // With a freeing tag, the set is full, or the fill goes to a slot outside the model.
            Step::InsertChunk if is_filling && system.tag == Tag::Freeing => is_void = true,
            Step::InsertChunk if is_filling => system.tag = Tag::Page,
            Step::StoreTicket if is_filling => system.word = Word::Ticket(role),
            Step::CheckTag => is_void = system.tag != Tag::Page && !self.has_bug(Bug::SkipTagCheck),
            Step::CheckVersion => {
                is_void =
                    process.fill != Some(system.counter) && !self.has_bug(Bug::SkipVersionCheck);
            }
            Step::WriteFile if is_filling && role != Role::Adopter => {
                system.file = Some(process.version);
            }
            Step::RedeemTicket if is_filling => {
                if system.word == Word::Ticket(role) || self.has_bug(Bug::SkipTicket) {
                    system.word = Word::Hash(process.version);
                }
            }
            Step::InsertChunk | Step::StoreTicket | Step::WriteFile | Step::RedeemTicket => {}
            Step::EndWrite => {
                system.completed_version = system.completed_version.max(process.version);
                process.is_announced = false;
            }
            Step::MarkFreeing => {
                (system.tag == Tag::Page).then_some(())?;
                system.tag = Tag::Freeing;
            }
            Step::ClearWord => system.word = Word::Miss,
            Step::FreeSlot => system.tag = Tag::Free,
        }
        process.fill = process.fill.filter(|_| !is_void);
        process.step_index += 1;
        if usize::from(process.step_index) == steps.len() {
            // Forgetting the local variables merges equivalent states.
            process = Process {
                step_index: process.step_index,
                ..Process::default()
            };
        }
        system.processes[role as usize] = process;
        Some(())
    }

    /// Returns what a read would return from the cache now. One that is slower may also return an
    /// earlier state's result, but then it began before the newer write completed.
    fn read_cache(&self, system: &System) -> Option<Version> {
        match (system.tag, system.word) {
            (Tag::Page, Word::Hash(_)) if self.has_bug(Bug::SkipHashCheck) => system.file,
            (Tag::Page, Word::Hash(version)) => system.file.filter(|image| *image == version),
            _ => None,
        }
    }
}

const HIT_IS_CURRENT: &str = "L2: a hit has every completed write and truncation";

impl Model for CacheModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        vec![System::default()]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        for version in 0..=system.last_version {
            actions.extend(
                self.roles
                    .iter()
                    .map(|role| Action::Advance(*role, version)),
            );
            actions.push(Action::DamageFile(version));
        }
        actions.extend([Action::KillWriter, Action::RecoverWriter]);
    }

    fn next_state(&self, system: &System, action: Action) -> Option<System> {
        let mut system = system.clone();
        let step_count = self.list_steps(Role::Writer).len() as u8;
        let writer = &mut system.processes[Role::Writer as usize];
        let is_inside_write = (1..step_count).contains(&writer.step_index);
        match action {
            Action::Advance(role, answer) => self.run_step(&mut system, role, answer)?,
            Action::KillWriter => writer.is_dead = is_inside_write.then_some(true)?,
            Action::RecoverWriter => {
                (writer.is_dead && is_inside_write).then_some(())?;
                system.completed_version = system.completed_version.max(writer.version);
                *writer = Process {
                    step_index: step_count,
                    is_dead: true,
                    ..Process::default()
                };
                if !self.has_bug(Bug::SkipBoundRecovery) {
                    system.bound = system.last_version;
                }
            }
            Action::DamageFile(version) => system.file = Some(version),
        }
        Some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HIT_IS_CURRENT, |model: &Self, system: &System| {
                (model.read_cache(system)).is_none_or(|version| version >= system.completed_version)
            }),
            Property::sometimes(
                "a hit returns the last of all changes",
                |model: &Self, system: &System| {
                    let is_changer = |role: &&Role| {
                        matches!(role, Role::Writer | Role::OtherWriter | Role::Truncator)
                    };
                    let change_count = model.roles.iter().filter(is_changer).count();
                    model.read_cache(system) == Some(change_count as Version)
                },
            ),
            Property::sometimes(
                "the page of a killed writer is cached",
                |model: &Self, system: &System| {
                    system.processes[Role::Writer as usize].is_dead
                        && system.completed_version > 0
                        && model.read_cache(system).is_some()
                },
            ),
        ]
    }
}

#[test]
fn every_hit_is_current() {
    use Role::*;
    let role_sets: [&[Role]; 3] = [
        &[Writer, OtherWriter, Reader, Reclaimer],
        &[Writer, Reader, Truncator, Reclaimer],
        &[Writer, Reader, Truncator, Adopter],
    ];
    for roles in role_sets {
        let model = CacheModel { roles, bug: None };
        let checker = model.checker().threads(2).spawn_dfs().join();
        println!("{roles:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_seeded_bug_yields_an_outdated_hit() {
    use Role::*;
    let cases: [(Bug, &[Role]); 12] = [
        (Bug::SkipErasure, &[Writer, Reader]),
        (Bug::SkipAnnouncement, &[Writer, Reader]),
        (Bug::SkipAnnouncement, &[Writer, OtherWriter]),
        (Bug::SkipVersionCheck, &[Writer, Reader]),
        (Bug::SkipTagCheck, &[Writer, Reader, Reclaimer]),
        (Bug::SkipTicket, &[Writer, Reader]),
        (Bug::SkipHashCheck, &[Writer]),
        (Bug::SkipTruncateInvalidation, &[Truncator, Reader]),
        (Bug::SkipAdoptionBoundCheck, &[Writer, Adopter]),
        (Bug::SkipBoundRecovery, &[Writer, Reader]),
        (Bug::BoundBeforeFill, &[Writer, Reader]),
        (Bug::ClearWordBeforeTag, &[Writer, Reader, Reclaimer]),
    ];
    for (bug, roles) in cases {
        let model = CacheModel {
            roles,
            bug: Some(bug),
        };
        let checker = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([HIT_IS_CURRENT].into()));
        let path = checker.spawn_bfs().join().discovery(HIT_IS_CURRENT);
        let path = path.unwrap_or_else(|| panic!("{bug:?} with {roles:?} yields no outdated hit"));
        println!("{bug:?}: {:?}", path.into_actions());
    }
}
