//! The clients of a kill run, and the model of what they were told.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use postgres::error::SqlState;
use rand::prelude::*;

use crate::{Server, Session, is_crash_error};

const WRITER_COUNT: usize = 3;
const INITIAL_ROW_COUNT: i64 = 40_000;
/// Each writer keeps its most recent rows and deletes older ones, so the table does not grow.
const ROWS_PER_WRITER: i64 = 3000;

/// Name, definition and a predicate that only this index serves.
const INDEXES: [(&str, &str, &str); 5] = [
    ("ledger_btree", "btree (payload)", "payload > ''"),
    (
        "ledger_gist",
        "gist (point(id, writer))",
        "point(id, writer) <@ box '(0,-1),(1e9,9)'",
    ),
    (
        "ledger_spgist",
        "spgist (reverse(payload))",
        "reverse(payload) > ''",
    ),
    (
        "ledger_gin",
        "gin ((ARRAY[id % 7, id]))",
        "ARRAY[id % 7, id] && '{0,1,2,3,4,5,6}'",
    ),
    (
        "ledger_hash",
        "hash ((id % 1000))",
        "id % 1000 IN (1, 250, 500, 750)",
    ),
];

/// What is known of a value that a transaction with an unknown outcome may have changed.
#[derive(Clone, Copy, Default, Debug)]
struct Tracked<T> {
    acknowledged: T,
    attempted: T,
}

impl<T: Copy + PartialEq + std::fmt::Debug> Tracked<T> {
    fn change_value(&mut self, value: T, transaction: impl FnOnce() -> Result<()>) -> Result<()> {
        self.attempted = value;
        transaction().map(|()| self.acknowledged = value)
    }

    fn observe_value(&mut self, name: &str, actual: T) -> Result<()> {
        ensure!(
            [self.acknowledged, self.attempted].contains(&actual),
            "{name} is {actual:?}; expected {self:?}"
        );
        *self = Self {
            acknowledged: actual,
            attempted: actual,
        };
        Ok(())
    }
}

#[derive(Default)]
pub struct Workload {
    /// Makes over half of the DDL statements concurrent builds.
    pub prefers_concurrent_builds: bool,
    /// The last `id` of each writer.
    last_ids: [Tracked<i64>; WRITER_COUNT],
    index_existence: [Tracked<bool>; INDEXES.len()],
    ddl_count: u64,
}

/// The highest `id` of each writer.
pub type LastIds = [i64; WRITER_COUNT];

type Step<'model> = Box<dyn FnMut(&mut Session) -> Result<()> + Send + 'model>;

impl Workload {
    pub fn create(server: &Server) -> Result<Self> {
        server.connect()?.run_script(&format!(
            "CREATE TABLE ledger (writer int, id int, payload text, PRIMARY KEY (writer, id));
             INSERT INTO ledger SELECT -1, id, md5(id::text) FROM generate_series(1, {INITIAL_ROW_COUNT}) AS id"
        ))?;
        Ok(Self::default())
    }

    pub fn connect_sessions(&self, server: &Server) -> Result<Vec<Session>> {
        (0..WRITER_COUNT + 2).map(|_| server.connect()).collect()
    }

    /// Runs the writers, the DDL client and the checkpoints. Unless `expects_crash` is set, every
    /// error is a failure.
    pub fn run_clients(
        &mut self,
        sessions: Vec<Session>,
        seed: u64,
        is_stopped: &AtomicBool,
        expects_crash: bool,
    ) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut steps: Vec<Step> = vec![
            Box::new(|session| {
                run_ddl(
                    session,
                    &mut self.index_existence,
                    self.prefers_concurrent_builds,
                    &mut rng,
                )
                .map(|()| self.ddl_count += 1)
            }),
            Box::new(|session| {
                thread::sleep(Duration::from_millis(100 + seed % 1000));
                session.run_statement("CHECKPOINT")
            }),
        ];
        for (writer, last_id) in self.last_ids.iter_mut().enumerate() {
            steps.push(Box::new(move |session| {
                insert_row(session, writer, last_id)
            }));
        }
        let run_client = |mut step: Step, mut session: Session| {
            while !is_stopped.load(Ordering::Relaxed) {
                match step(&mut session) {
                    Err(error) if expects_crash && is_crash_error(&error) => break,
                    result => result?,
                }
            }
            Ok(())
        };
        thread::scope(|scope| {
            let clients: Vec<_> = steps
                .into_iter()
                .zip(sessions)
                .map(|(step, session)| scope.spawn(move || run_client(step, session)))
                .collect();
            clients
                .into_iter()
                .try_for_each(|client| client.join().expect("a client does not panic"))
        })
    }

    /// Checks that every acknowledged row is present, and every index is whole or absent.
    /// `observed_ids` are the last ids that the standby has shown.
    pub fn verify_database(&mut self, session: &mut Session, observed_ids: LastIds) -> Result<()> {
        if session.count_rows("pg_prepared_xacts")? > 0 {
            session.run_statement("COMMIT PREPARED 'ddl'")?;
        }
        // An interrupted concurrent command leaves an invalid index, as in any PostgreSQL server.
        for name in session.query_column::<String>(
            "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid",
        )? {
            session.run_statement(&format!("DROP INDEX {name}"))?;
        }
        self.verify_contents(session)?;
        for (tracked, observed_id) in self.last_ids.iter().zip(observed_ids) {
            ensure!(
                observed_id <= tracked.acknowledged,
                "the standby has shown id {observed_id}; the last is {tracked:?}"
            );
        }
        Ok(())
    }

    /// Follows [`Self::verify_database`], which leaves no outcome unknown.
    pub fn verify_standby(&mut self, session: &mut Session) -> Result<()> {
        self.verify_contents(session)?;
        session.run_statement(
            "SELECT bt_index_check(indexrelid, true) FROM pg_index
             WHERE indexrelid::regclass::text IN ('ledger_pkey', 'ledger_btree')",
        )
    }

    fn verify_contents(&mut self, session: &mut Session) -> Result<()> {
        verify_rows(session, -1, 1, INITIAL_ROW_COUNT)?;
        for (writer, tracked) in (0..).zip(&mut self.last_ids) {
            let last_id = session.query_value(&format!(
                "SELECT coalesce(max(id), 0)::bigint FROM ledger WHERE writer = {writer}"
            ))?;
            tracked.observe_value(&format!("the last id of writer {writer}"), last_id)?;
            verify_rows(
                session,
                writer,
                (last_id - ROWS_PER_WRITER).max(0) + 1,
                last_id,
            )?;
        }
        for ((name, _, predicate), tracked) in INDEXES.iter().zip(&mut self.index_existence) {
            let exists =
                session.query_value(&format!("SELECT to_regclass('{name}') IS NOT NULL"))?;
            tracked.observe_value(&format!("the existence of {name}"), exists)?;
            if exists {
                session.compare_scans(name, &format!("ledger WHERE {predicate}"))?;
            }
        }
        Ok(())
    }

    pub fn format_totals(&self) -> String {
        let row_count: i64 = self
            .last_ids
            .iter()
            .map(|tracked| tracked.acknowledged)
            .sum();
        format!(
            "{row_count} committed rows and {} completed DDL transactions",
            self.ddl_count
        )
    }
}

/// Checks that each snapshot of the standby in `directory` has a whole range of ids of each writer,
/// with and without the primary key. Returns the highest ids.
pub fn read_standby(directory: &Path, is_stopped: &AtomicBool) -> Result<LastIds> {
    let mut last_ids = LastIds::default();
    let mut read_rows = |session: &mut Session| -> Result<()> {
        for (writer, previous_id) in last_ids.iter_mut().enumerate() {
            let query = format!(
                "SELECT id::bigint FROM ledger WHERE writer = {writer} AND payload = md5(id::text)"
            );
            for scan in ["seqscan", "indexscan"] {
                session.run_script(&format!(
                    "RESET ALL; SET enable_{scan} = off; SET jit = off"
                ))?;
                let mut ids: Vec<i64> = session.query_column(&query)?;
                ids.sort_unstable();
                let last_id = ids.last().copied().unwrap_or(0);
                let first_id = (last_id - ROWS_PER_WRITER).max(0) + 1;
                ensure!(
                    last_id >= *previous_id && ids.iter().copied().eq(first_id..=last_id),
                    "without {scan}, the standby has {} rows of writer {writer} up to id {last_id}, \
                     after id {previous_id}",
                    ids.len()
                );
                *previous_id = last_id;
            }
        }
        Ok(())
    };
    while !is_stopped.load(Ordering::Relaxed) {
        match Session::connect(directory, "postgres")
            .and_then(|mut session| read_rows(&mut session))
        {
            Err(error) if is_crash_error(&error) || is_recovery_conflict(&error) => {}
            result => result?,
        }
        thread::sleep(Duration::from_millis(20));
    }
    Ok(last_ids)
}

pub fn is_recovery_conflict(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(postgres::Error::code);
    code.is_some_and(|code| {
        [
            SqlState::T_R_SERIALIZATION_FAILURE,
            SqlState::T_R_DEADLOCK_DETECTED,
        ]
        .contains(code)
    })
}

fn insert_row(session: &mut Session, writer: usize, last_id: &mut Tracked<i64>) -> Result<()> {
    let id = last_id.acknowledged + 1;
    last_id.change_value(id, || {
        session.run_statement(&format!(
            "WITH expired AS (DELETE FROM ledger WHERE writer = {writer} AND id = {id} - {ROWS_PER_WRITER})
             INSERT INTO ledger VALUES ({writer}, {id}, md5('{id}'))"
        ))
    })
}

fn run_ddl(
    session: &mut Session,
    index_existence: &mut [Tracked<bool>],
    prefers_concurrent_builds: bool,
    rng: &mut StdRng,
) -> Result<()> {
    let index = rng.random_range(0..INDEXES.len());
    let (name, definition, _) = INDEXES[index];
    let target = format!("{name} ON ledger USING {definition}");
    let choice = rng.random_range(0..if prefers_concurrent_builds { 10 } else { 6 });
    let (will_exist, script) = match (index_existence[index].acknowledged, choice) {
        (false, 0 | 6..) => (true, format!("CREATE INDEX CONCURRENTLY {target}")),
        (false, 1) => (false, format!("BEGIN; CREATE INDEX {target}; ROLLBACK")),
        (false, 2) => (
            false,
            format!("BEGIN; SAVEPOINT s; CREATE INDEX {target}; ROLLBACK TO s; COMMIT"),
        ),
        (false, 3) => (
            true,
            format!(
                "BEGIN; CREATE INDEX {target}; PREPARE TRANSACTION 'ddl'; COMMIT PREPARED 'ddl'"
            ),
        ),
        (false, _) => (true, format!("CREATE INDEX {target}")),
        (true, 0) => (true, format!("REINDEX INDEX {name}")),
        (true, 1 | 6..) => (true, format!("REINDEX INDEX CONCURRENTLY {name}")),
        (true, 2) => (true, "VACUUM FULL ledger".into()),
        (true, 3) => (true, "VACUUM ledger".into()),
        (true, _) => (false, format!("DROP INDEX {name}")),
    };
    index_existence[index].change_value(will_exist, || session.run_script(&script))
}

/// Checks that the rows of `writer` are exactly `first_id..=last_id`, with their payloads.
fn verify_rows(session: &mut Session, writer: i32, first_id: i64, last_id: i64) -> Result<()> {
    let ids: Vec<i64> = session.query_without_index(&format!("SELECT id::bigint FROM ledger WHERE writer = {writer} AND payload = md5(id::text) ORDER BY id"))?;
    ensure!(
        ids.iter().copied().eq(first_id..=last_id),
        "writer {writer} has {} rows; expected ids {first_id} to {last_id}",
        ids.len()
    );
    Ok(())
}
