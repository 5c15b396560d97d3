//! Tests of the extension in a real server on a real store cluster. Run `postgres/run-tests`.

mod admissions;
mod archives;
mod attaches;
mod backups;
mod barriers;
mod btree_builds;
mod builders;
mod builds;
mod catch_ups;
mod checkpoints;
mod codecs;
mod commands;
mod concurrent_builds;
mod descriptors;
mod differential;
mod distribution;
mod drops;
mod file_checks;
mod full_store;
mod gist_builds;
mod index_moves;
mod initialization;
mod interrupts;
mod late_errors;
mod load;
mod maintenance_reads;
mod memory_limits;
mod night;
mod nightly_job;
mod old_disks;
mod operations;
mod outages;
mod page_cache;
mod placement;
mod prefetches;
mod promotions;
mod recovery;
mod refusals;
mod regression;
mod repositories;
mod restores;
mod rewrites;
mod secrets;
mod stale_answers;
mod stale_records;
mod standbys;
mod subscriptions;
mod transactions;
mod unfinished_indexes;
mod unlogged;
mod unstored_wal;
mod upgrades;
mod wal_order;

use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use pagestage_postgres_harness::{Server, Session, Testbed, retry_until_ok, run_command};
use postgres::error::SqlState;

/// Rows of the table `items`. An index on `name` is larger than the tests' shared buffers.
const ITEM_COUNT: i64 = 60_000;

fn format_insert(table: &str, first_id: i64, last_id: i64) -> String {
    format!(
        "INSERT INTO {table} SELECT id, md5(id::text) FROM generate_series({first_id}, {last_id}) AS id"
    )
}

/// Starts a testbed with the table `items (id, name)`. Autovacuum is off, so that only the test
/// writes to the store.
fn start_with_items(settings: &str) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(&format!("autovacuum = off\n{settings}"))?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE items (id int, name text STORAGE PLAIN); {}; VACUUM ANALYZE items",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    Ok((testbed, session))
}

fn assert_fails_with<T>(result: Result<T>, expected: &str) {
    let error = result.err();
    let message = format!(
        "{:#}",
        error.unwrap_or_else(|| panic!("expected the error {expected:?}"))
    );
    assert!(
        message.contains(expected),
        "expected {expected:?} in: {message}"
    );
}

/// Returns a stopped server with a copy of the testbed's data directory.
fn copy_server(testbed: &Testbed, name: &str) -> Result<Server> {
    let copy = Server::new(testbed.directory.get_path().join(name))?;
    let directories = [
        testbed.server.get_data_directory(),
        copy.get_data_directory(),
    ];
    run_command(std::process::Command::new("cp").arg("-a").args(directories))?;
    Ok(copy)
}

/// Waits until the SQL expression `condition` is true.
fn wait_until(session: &mut Session, condition: &str) -> Result<()> {
    retry_until_ok(|| {
        ensure!(
            session.query_value::<bool>(&format!("SELECT {condition}"))?,
            "expected {condition}"
        );
        Ok(())
    })
}

/// A script that runs in its own session and thread.
struct BackgroundScript {
    pid: i32,
    thread: JoinHandle<Result<()>>,
}

impl BackgroundScript {
    fn start(testbed: &Testbed, script: &str) -> Result<Self> {
        Self::start_in(testbed.connect()?, script)
    }

    fn start_in(mut session: Session, script: &str) -> Result<Self> {
        let pid = session.query_value("SELECT pg_backend_pid()")?;
        let script = script.to_owned();
        Ok(Self {
            pid,
            thread: thread::spawn(move || session.run_script(&script)),
        })
    }

    fn join(self) -> Result<()> {
        retry_until_ok(|| self.thread.is_finished().then_some(()).context("timeout"))
            .expect("the script ends");
        self.thread.join().expect("the script does not panic")
    }

    /// Waits for the script to fail with a server error, and returns the error's code.
    fn join_error(self) -> Result<SqlState> {
        let error = self.join().err().context("expected the script to fail")?;
        error
            .downcast_ref()
            .and_then(postgres::Error::code)
            .cloned()
            .ok_or(error)
    }
}
