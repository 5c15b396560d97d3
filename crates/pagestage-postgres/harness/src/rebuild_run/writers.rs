//! Sessions that change the tables in every way that creates rows.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use postgres::error::SqlState;
use rand::prelude::*;

use super::schema::format_copy;
use crate::{Server, Session, is_crash_error, retry_until_ok};

/// Runs `run_transaction` until `should_stop` is set. After a crash, it connects again.
pub fn repeat_until_stopped(
    server: &Server,
    should_stop: &AtomicBool,
    mut run_transaction: impl FnMut(&mut Session) -> Result<()>,
) -> Result<()> {
    while !should_stop.load(Ordering::Relaxed) {
        let mut session = retry_until_ok(|| server.connect())?;
        let mut result = Ok(());
        while result.is_ok() && !should_stop.load(Ordering::Relaxed) {
            result = run_transaction(&mut session);
        }
        if result.as_ref().is_err_and(|error| !is_crash_error(error)) {
            return result;
        }
    }
    Ok(())
}

/// Runs one random transaction on the rows `ids`, which no other session changes.
pub fn run_transaction(
    server: &Server,
    session: &mut Session,
    table: &str,
    ids: &RangeInclusive<i32>,
    rng: &mut StdRng,
) -> Result<()> {
    let name = format!("'writer {}'", ids.start());
    // A crash can leave the previous transaction prepared.
    if session.count_rows(&format!("pg_prepared_xacts WHERE gid = {name}"))? > 0 {
        session.run_statement(&format!("COMMIT PREPARED {name}"))?;
    }
    session.run_statement("BEGIN")?;
    for _ in 0..rng.random_range(1..4) {
        let first_id = rng.random_range(*ids.start()..*ids.end() - 100);
        let action = rng.random_range(0..99);
        let result = session.run_script(&match rng.random_range(0..40) {
            0 => format!("CALL change_rows('{table}', {first_id}, {first_id} + 99, {action})"),
            1 | 2 => format_copy(server, table, first_id..=first_id + 20),
            3..9 => format!("SELECT pg_sleep({})", rng.random_range(0.0..0.05)),
            _ => format!("CALL change_row('{table}', {first_id}, {action})"),
        });
        // PostgreSQL's rebuild of a partitioned table starts by locking each partition in turn.
        if table == "regions" && result.as_ref().is_err_and(is_deadlock) {
            return session.run_statement("ROLLBACK");
        }
        result?;
    }
    let outcome = if rng.random_bool(0.8) {
        "COMMIT"
    } else {
        "ROLLBACK"
    };
    match rng.random_bool(0.2) {
        true => session.run_script(&format!(
            "PREPARE TRANSACTION {name}; SELECT pg_sleep(0.02); {outcome} PREPARED {name}"
        )),
        false => session.run_statement(outcome),
    }
}

pub fn is_deadlock(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(postgres::Error::code) == Some(&SqlState::T_R_DEADLOCK_DETECTED)
}
