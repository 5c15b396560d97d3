//! A database's state machine, checkpoints and snapshots.

use std::fs;
use std::time::Duration;

use pagestage_proto::extent_format::Codec;
use pagestage_proto::{Epoch, Lsn, PageRange, ReadPoint, WriterId};
use pagestage_store::database::{Command, Database, DatabaseConfig};
use tempfile::TempDir;

use crate::Target;
use crate::fixture::{DATABASE, Fixture};
use crate::generator::generate_value;
use crate::input::Input;

const MAX_COMMAND_COUNT: usize = 16;

/// The header, the length and the checksum precede a catalog.
const LENGTH_OFFSET: usize = 16;
const CATALOG_OFFSET: usize = 28;

struct Replica {
    database: Database,
    directory: TempDir,
}

impl Replica {
    fn create_empty() -> Self {
        let directory = TempDir::new().unwrap();
        let database = Database::open(
            directory.path(),
            DATABASE,
            &DatabaseConfig::default(),
            Default::default(),
        )
        .unwrap();
        Self {
            database,
            directory,
        }
    }

    fn from_fixture(fixture: &Fixture) -> Self {
        let replica = Self::create_empty();
        for command in [
            Command::Attach {
                writer: WriterId(1),
                token: fixture.first_append.writer.token,
                expected_epoch: Epoch(0),
                conditions: Default::default(),
            },
            Command::Append(fixture.first_append.clone()),
            Command::Prepare {
                build: fixture.credit.build,
                manifest: fixture.manifest.clone(),
            },
            Command::Append(fixture.commit_append.clone()),
        ] {
            assert!(replica.apply_command(command));
        }
        replica
    }

    /// Returns whether the command was accepted.
    fn apply_command(&self, command: Command) -> bool {
        let index = self.database.get_applied_index() + 1;
        self.database.apply(1, index, command).unwrap().is_ok()
    }

    fn export_snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        self.database
            .export_snapshot()
            .write_to(&mut snapshot)
            .unwrap();
        snapshot
    }
}

/// Returns the answers to reads of the catalog, the builds and `range`.
fn read_database(
    database: &Database,
    range: PageRange,
    at: ReadPoint,
) -> impl PartialEq + std::fmt::Debug + use<> {
    let contents = database.get_view(at, Duration::ZERO).map(|view| {
        let relation = view.lookup_relation(range.relation.number);
        (
            relation,
            view.list_relations(None),
            view.read_pages(&range, |_, _, _| None),
        )
    });
    (
        contents,
        database.list_builds(),
        database.list_retained_builds(),
    )
}

/// Applies generated log entries, and checks that a snapshot of the result gives the same answers.
pub fn create_commands_target() -> Target {
    let fixture = Fixture::for_empty_database(Codec::Zstd);
    let dictionary = fixture.create_dictionary();
    Box::new(move |data| {
        let input = &mut Input(data);
        let (range, at) = generate_value(input, &dictionary).unwrap();
        let replica = Replica::from_fixture(&fixture);
        for _ in 0..MAX_COMMAND_COUNT {
            let mut command = generate_value(input, &dictionary).unwrap();
            if let Command::Append(request) | Command::VerifiedAppend(request) = &mut command
                && input.take_index(4) < 3
                && let Ok(log_end) = replica.database.get_log_end(request.writer)
            {
                request.start = log_end;
            }
            replica.apply_command(command);
            read_database(&replica.database, range, at);
        }
        let expected = read_database(&replica.database, range, at);
        replica.database.reclaim_space().unwrap();
        let copy = Replica::create_empty();
        copy.database
            .install_snapshot(&replica.export_snapshot()[..])
            .unwrap();
        assert_eq!(read_database(&copy.database, range, at), expected);
    })
}

/// Installs a damaged snapshot, or opens a damaged checkpoint, and reads whatever is accepted.
pub fn create_snapshots_target() -> Target {
    let fixture = Fixture::for_empty_database(Codec::Zstd);
    Box::new(move |data| {
        let input = &mut Input(data);
        let replica = Replica::from_fixture(&fixture);
        let read_all = |database: &Database| {
            for range in fixture.list_ranges() {
                read_database(database, range, ReadPoint::Latest);
                read_database(database, range, ReadPoint::At(Lsn(2)));
            }
        };
        if input.take_bool() {
            let snapshot = damage_catalog(replica.export_snapshot(), input);
            let _ = replica.database.install_snapshot(&snapshot[..]);
            return read_all(&replica.database);
        }
        replica.database.checkpoint().unwrap();
        drop(replica.database);
        let path = replica.directory.path().join("checkpoint");
        fs::write(&path, damage_catalog(fs::read(&path).unwrap(), input)).unwrap();
        if let Ok(database) = Database::open(
            replica.directory.path(),
            DATABASE,
            &DatabaseConfig::default(),
            Default::default(),
        ) {
            read_all(&database);
        }
    })
}

/// Damages any part of `encoded`, or only its catalog and then corrects the length and checksum.
fn damage_catalog(mut encoded: Vec<u8>, input: &mut Input<'_>) -> Vec<u8> {
    if input.take_index(4) == 3 {
        input.damage_bytes(&mut encoded);
        return encoded;
    }
    let length = u64::from_le_bytes(*encoded[LENGTH_OFFSET..].first_chunk().unwrap());
    let (catalog, images) = encoded[CATALOG_OFFSET..].split_at(length as usize);
    let mut catalog = catalog.to_vec();
    input.damage_bytes(&mut catalog);
    let (length, checksum) = (catalog.len() as u64, crc32c::crc32c(&catalog));
    [
        &encoded[..LENGTH_OFFSET],
        &length.to_le_bytes(),
        &checksum.to_le_bytes(),
        &catalog,
        images,
    ]
    .concat()
}
