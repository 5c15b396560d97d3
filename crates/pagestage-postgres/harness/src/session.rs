//! A database connection with conveniences for literal SQL.

use std::path::Path;

use anyhow::{Context, Result, bail};
use postgres::SimpleQueryMessage;
use postgres::error::{DbError, Severity, SqlState};
use postgres::types::FromSqlOwned;

pub struct Session(postgres::Client);

impl Session {
    pub fn connect(socket_directory: &Path, database: &str) -> Result<Self> {
        let mut config = postgres::Config::new();
        Ok(Self(
            config
                .host_path(socket_directory)
                .user("postgres")
                .dbname(database)
                .connect(postgres::NoTls)?,
        ))
    }

    /// Connects to the default port of `host`.
    pub fn connect_tcp(host: &str) -> Result<Self> {
        let client = postgres::Config::new()
            .host(host)
            .user("postgres")
            .connect(postgres::NoTls);
        Ok(Self(
            client.with_context(|| format!("cannot connect to {host}"))?,
        ))
    }

    /// Sends each statement of `script` separately, as psql does. Statements contain no semicolon.
    pub fn run_script(&mut self, script: &str) -> Result<()> {
        script
            .split(';')
            .try_for_each(|statement| self.run_statement(statement))
    }

    pub fn run_statement(&mut self, statement: &str) -> Result<()> {
        self.0
            .batch_execute(statement)
            .with_context(|| statement.trim().to_owned())
    }

    /// Returns the input of a `COPY FROM STDIN`.
    pub fn begin_copy(&mut self, statement: &str) -> Result<postgres::CopyInWriter<'_>> {
        self.0
            .copy_in(statement)
            .with_context(|| statement.to_owned())
    }

    /// Runs a statement that must fail, and returns the server's error.
    pub fn expect_error(&mut self, statement: &str) -> Result<DbError> {
        match self.0.batch_execute(statement) {
            Ok(()) => bail!("expected an error from: {statement}"),
            Err(error) => error.as_db_error().cloned().ok_or_else(|| error.into()),
        }
    }

    /// Returns the first column of the only row.
    pub fn query_value<T: FromSqlOwned>(&mut self, query: &str) -> Result<T> {
        self.0
            .query_one(query, &[])
            .and_then(|row| row.try_get(0))
            .with_context(|| query.to_owned())
    }

    /// Returns the first column of all rows.
    pub fn query_column<T: FromSqlOwned>(&mut self, query: &str) -> Result<Vec<T>> {
        self.query_rows(query)?
            .iter()
            .map(|row| Ok(row.try_get(0)?))
            .collect()
    }

    pub fn query_rows(&mut self, query: &str) -> Result<Vec<postgres::Row>> {
        self.0.query(query, &[]).with_context(|| query.to_owned())
    }

    /// Returns each row of a statement as text, followed by its row count.
    pub fn query_text(&mut self, statement: &str) -> Result<Vec<String>> {
        let messages = (self.0.simple_query(statement)).with_context(|| statement.to_owned())?;
        let format_message = |message| match message {
            SimpleQueryMessage::Row(row) => {
                let values = (0..row.len()).map(|index| row.get(index).unwrap_or("NULL"));
                Some(values.collect::<Vec<_>>().join("|"))
            }
            SimpleQueryMessage::CommandComplete(row_count) => Some(format!("{row_count} rows")),
            _ => None,
        };
        Ok(messages.into_iter().filter_map(format_message).collect())
    }

    /// Returns the result of `SELECT count(*) FROM source`.
    pub fn count_rows(&mut self, source: &str) -> Result<i64> {
        self.query_value(&format!("SELECT count(*) FROM {source}"))
    }

    /// Returns a counter of the `pagestage_statistics` view.
    pub fn get_statistic(&mut self, name: &str) -> Result<i64> {
        self.query_value(&format!(
            "SELECT value FROM pagestage_statistics WHERE name = '{name}'"
        ))
    }

    /// Returns the server's WAL position in bytes.
    pub fn get_wal_position(&mut self) -> Result<i64> {
        self.query_value("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint")
    }

    /// Runs `query` with a plan that scans `index`; fails if the planner finds none.
    pub fn query_with_index<T: FromSqlOwned>(
        &mut self,
        index: &str,
        query: &str,
    ) -> Result<Vec<T>> {
        self.run_script("SET enable_seqscan = off")?;
        let plan = self
            .query_column::<String>(&format!("EXPLAIN {query}"))?
            .join("\n");
        anyhow::ensure!(
            plan.contains(index),
            "the plan does not use {index}:\n{plan}"
        );
        let values = self.query_column(query)?;
        self.run_script("RESET enable_seqscan")?;
        Ok(values)
    }

    /// Runs `query` with a sequential scan.
    pub fn query_without_index<T: FromSqlOwned>(&mut self, query: &str) -> Result<Vec<T>> {
        self.run_script("SET enable_indexscan = off; SET enable_bitmapscan = off")?;
        let values = self.query_column(query)?;
        self.run_script("RESET enable_indexscan; RESET enable_bitmapscan")?;
        Ok(values)
    }

    /// Checks that `index` and a sequential scan select the same `id` values from `source`, a
    /// table with a WHERE clause. Returns the number of rows.
    pub fn compare_scans(&mut self, index: &str, source: &str) -> Result<usize> {
        let query = format!("SELECT id::bigint FROM {source}");
        // A bitmap scan reads each table page once, and with this much memory it is not lossy.
        self.run_script("SET enable_indexscan = off; SET work_mem = '1GB'")?;
        let mut actual: Vec<i64> = self.query_with_index(index, &query)?;
        let mut expected: Vec<i64> = self.query_without_index(&query)?;
        self.run_statement("RESET work_mem")?;
        actual.sort_unstable();
        expected.sort_unstable();
        anyhow::ensure!(
            actual == expected,
            "{index} returns {} rows of {source}, which differ from the {} of a sequential scan",
            actual.len(),
            expected.len()
        );
        Ok(expected.len())
    }

    /// Runs amcheck on every table and valid B-tree index of the schema `public`.
    pub fn run_amcheck(&mut self) -> Result<()> {
        let relations = "pg_class WHERE relnamespace = 'public'::regnamespace";
        let problems: Vec<String> = self.query_column(&format!("SELECT msg FROM (SELECT oid FROM {relations} AND relkind = 'r' OFFSET 0) AS tables, verify_heapam(oid)"))?;
        anyhow::ensure!(problems.is_empty(), "verify_heapam reports {problems:?}");
        self.run_statement(&format!(
            "SELECT bt_index_parent_check(oid, heapallindexed => true) FROM {relations}
             AND relkind = 'i' AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
             AND oid IN (SELECT indexrelid FROM pg_index WHERE indisvalid)"
        ))
    }
}

/// Returns whether `error` reports a lost connection or a stopped service process. The cause of a
/// failed checkpoint is only in the server log, which the caller checks separately.
pub(crate) fn is_crash_error(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<postgres::Error>()
        .is_some_and(|error| {
            error.as_db_error().is_none_or(|error| {
                error.parsed_severity() == Some(Severity::Fatal)
                    || *error.code() == SqlState::CRASH_SHUTDOWN
                    || error.message() == "checkpoint request failed"
                    // A parallel worker gets this after the end of the epoch has aborted its build.
                    || error.message().ends_with("has already committed or aborted")
            })
        })
}
