//! Draws a schedule while it runs.
//!
//! Names come from the reference server's catalogs, so most statements are valid without a model of
//! the database. Each schedule has its own weights, many of them zero, which makes long runs of
//! related statements likely.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rand::prelude::*;

use super::environment::STORE_NODE_COUNT;
use super::index_method::{INDEX_METHODS, IndexMethod};
use super::instance::{STORE_TABLESPACE, TABLESPACES};
use super::runner::Runner;
use super::script::{FEEDBACK_SETTING, Recovery, STANDBY_COUNT, SessionName, StandbyEvent, Step};
use super::statements::{self, Scope, TEMPLATES};

const OPERATION_COUNT: usize = 70;
const SNAPSHOT_ROUND_COUNT: usize = 5;
const RESTORED_TIME_COUNT: usize = 3;
const MAX_DATABASE_COUNT: usize = 3;
/// Database OIDs start here, far above those that a schedule consumes.
const FIRST_DATABASE_OID: usize = 5_000_000;

const SETTINGS: &[(&str, &[&str])] = &[
    ("wal_level", &["replica", "minimal", "logical"]),
    ("full_page_writes", &["on", "off"]),
    ("shared_buffers", &["1MB", "1MB", "32MB"]),
    ("pagestage.page_cache_size", &["0", "1MB", "1MB", "1GB"]),
    ("wal_skip_threshold", &["0", "2MB"]),
    ("wal_compression", &["off", "off", "off", "pglz"]),
    // The small value starts checkpoints during statements.
    ("max_wal_size", &["1GB", "1GB", "1GB", "4MB"]),
];

#[derive(Default)]
struct Transaction {
    savepoint_count: u32,
    used_tables: BTreeSet<String>,
    moved_tables: BTreeSet<String>,
}

pub struct Generator<'a, 'b> {
    runner: &'a mut Runner<'b>,
    rng: StdRng,
    template_weights: Vec<u32>,
    index_methods: Vec<&'static IndexMethod>,
    session: SessionName,
    transactions: BTreeMap<SessionName, Transaction>,
    /// The values of the current template's placeholders.
    values: BTreeMap<String, String>,
    last_table: String,
    last_number: u32,
    last_id: u32,
    /// Whether the subject's disk was copied since its last start.
    has_disk_copy: bool,
    standby_count: usize,
    /// The value of `pagestage.validation`.
    validation: &'static str,
    /// Whether the extension builds GiST indexes, and B-trees that have a worker.
    has_parallel_builds: bool,
    /// The value of `hot_standby_feedback`.
    has_feedback: bool,
    /// Draws the steps of the backup, if there is one. The other steps are the same without it.
    backup_rng: Option<StdRng>,
    recorded_time_count: usize,
}

impl<'a, 'b> Generator<'a, 'b> {
    pub fn new(runner: &'a mut Runner<'b>, seed: u64, has_backup: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let template_weights = TEMPLATES
            .iter()
            .map(|template| template.weight * [0, 1, 1, 3][rng.random_range(0..4)])
            .collect();
        let method_count = rng.random_range(1..=5);
        let index_methods = INDEX_METHODS.sample(&mut rng, method_count).collect();
        Self {
            standby_count: rng.random_range(0..=STANDBY_COUNT),
            runner,
            rng,
            template_weights,
            index_methods,
            session: SessionName::new(0, "postgres"),
            transactions: BTreeMap::new(),
            values: BTreeMap::new(),
            last_table: String::new(),
            last_number: 0,
            last_id: 0,
            has_disk_copy: false,
            backup_rng: has_backup.then(|| StdRng::seed_from_u64(!seed)),
            recorded_time_count: 0,
            validation: ["scan", "log", "verify"][(seed % 3) as usize],
            has_parallel_builds: !seed.is_multiple_of(4),
            has_feedback: seed % 5 < 2,
        }
    }

    pub fn run_schedule(mut self) -> Result<()> {
        if self.rng.random() {
            self.runner.run_step(Step::EnableChecksums)?;
        }
        for setting in SETTINGS {
            self.configure_setting(setting)?;
        }
        let validation = format!("pagestage.validation = {}", self.validation);
        self.runner.run_step(Step::Configure(validation))?;
        let gist_build = format!(
            "pagestage.parallel_gist_build = {}",
            self.has_parallel_builds
        );
        self.runner.run_step(Step::Configure(gist_build))?;
        let btree_build = format!(
            "pagestage.min_btree_build_workers = {}",
            u8::from(self.has_parallel_builds)
        );
        self.runner.run_step(Step::Configure(btree_build))?;
        if self.has_feedback {
            (self.runner).run_step(Step::Configure(FEEDBACK_SETTING.into()))?;
        }
        if self.backup_rng.is_some() {
            self.runner.run_step(Step::StartBackup)?;
        }
        self.run_template(Scope::Idle, statements::CREATE_DATABASE)?;
        for _ in 0..OPERATION_COUNT {
            self.run_backup_event()?;
            if self.standby_count > 0 && self.rng.random_ratio(1, 6) {
                self.run_standby_event()?;
            }
            match self.rng.random_range(0..100) {
                0..4 => self.recover_servers()?,
                4..8 => self.switch_session()?,
                8..24 => self.control_transaction()?,
                24..26 => self.finish_prepared(1)?,
                26 => self.runner.run_step(Step::RenewBaseCopy).map(drop)?,
                27 => {
                    self.runner.run_step(Step::CopyDisk)?;
                    self.has_disk_copy = true;
                }
                28..31 => {
                    let step = Step::DamageCache(self.rng.random_range(0..1000));
                    self.runner.run_step(step)?;
                }
                // Only this check meets the cache of a server that has run for a while.
                31 | 32 => {
                    self.transactions.clear();
                    self.runner.run_step(Step::Verify)?;
                }
                33 => {
                    let step = Step::KillStoreNode(self.rng.random_range(0..STORE_NODE_COUNT));
                    self.runner.run_step(step)?;
                }
                _ => self.run_random_template()?,
            }
        }
        self.runner.run_step(Step::Verify)?;
        self.recover_servers()?;
        if !self.list_prepared()?.is_empty() {
            self.finish_prepared(usize::MAX)?;
            self.recover_servers()?;
        }
        (0..self.standby_count).try_for_each(|index| {
            let step = Step::Standby(index, StandbyEvent::Verify);
            self.runner.run_step(step).map(drop)
        })?;
        if self.standby_count > 0 {
            self.run_snapshot_rounds()?;
        }
        self.restore_times()
    }

    fn run_backup_event(&mut self) -> Result<()> {
        let step = match self.backup_rng.as_mut().map(|rng| rng.random_range(0..20)) {
            Some(0 | 1) => Step::KillBackup,
            Some(2..8) => Step::StartBackup,
            Some(8..12) => Step::RecordTime,
            _ => return Ok(()),
        };
        self.recorded_time_count += usize::from(step == Step::RecordTime);
        self.runner.run_step(step).map(drop)
    }

    fn restore_times(&mut self) -> Result<()> {
        let Some(rng) = &mut self.backup_rng else {
            return Ok(());
        };
        self.runner.run_step(Step::RecordTime)?;
        ((0..=self.recorded_time_count)
            .sample(rng, RESTORED_TIME_COUNT)
            .into_iter())
        .try_for_each(|index| self.runner.run_step(Step::RestoreTime(index)).map(drop))
    }

    /// Changes and maintains tables while a standby has snapshots, and then promotes that standby.
    fn run_snapshot_rounds(&mut self) -> Result<()> {
        let standby = self.rng.random_range(0..self.standby_count);
        for template in [statements::CREATE_SPARSE_TABLE, "{create_index}"] {
            self.run_template(Scope::Any, template)?;
        }
        for round in 1..=SNAPSHOT_ROUND_COUNT {
            if !self.runner.has_snapshots() {
                self.runner.run_step(Step::OpenSnapshots(standby))?;
            }
            let change = self.choose_text(statements::ROW_CHANGES);
            self.run_template(Scope::Any, &change)?;
            if round < SNAPSHOT_ROUND_COUNT {
                let command = self.choose_text(statements::MAINTENANCE_COMMANDS);
                self.run_template(Scope::Any, &command)?;
            } else {
                // The index scans of the first step mark dead entries, which the insertion deletes.
                self.runner.run_step(Step::Verify)?;
                self.run_statement("CHECKPOINT")?;
                let failover = Step::Recover(Recovery::Failover(standby));
                self.runner.run_step(failover)?;
                self.run_template(Scope::Any, "INSERT INTO {table} {rows}")?;
            }
            self.runner.run_step(Step::VerifySnapshots)?;
        }
        Ok(())
    }

    fn run_standby_event(&mut self) -> Result<()> {
        let event = match self.rng.random_range(0..16) {
            0 => StandbyEvent::Restore,
            1 | 2 => StandbyEvent::Crash,
            3 => StandbyEvent::Stop,
            4 => StandbyEvent::Suspend,
            5 => StandbyEvent::ExpireLease,
            6..11 => StandbyEvent::PauseReplay,
            _ => StandbyEvent::Verify,
        };
        let step = Step::Standby(self.rng.random_range(0..self.standby_count), event);
        self.runner.run_step(step).map(drop)
    }

    fn choose_text(&mut self, texts: &[&str]) -> String {
        texts[self.rng.random_range(0..texts.len())].to_owned()
    }

    fn has_method(&self, name: &str) -> bool {
        self.index_methods.iter().any(|method| method.name == name)
    }

    fn configure_setting(&mut self, (name, values): &(&str, &[&str])) -> Result<()> {
        let step = Step::Configure(format!("{name} = {}", self.choose_text(values)));
        self.runner.run_step(step).map(drop)
    }

    fn recover_servers(&mut self) -> Result<()> {
        if self.rng.random_ratio(1, 8) {
            let setting = &SETTINGS[self.rng.random_range(0..SETTINGS.len())];
            self.configure_setting(setting)?;
        }
        let recovery = match self.rng.random_range(0..16) {
            _ if std::mem::take(&mut self.has_disk_copy) => Recovery::OldDisk,
            10 | 11 if self.standby_count > 0 => {
                Recovery::Failover(self.rng.random_range(0..self.standby_count))
            }
            12 | 13 if self.standby_count > 0 => {
                Recovery::Takeover(self.rng.random_range(0..self.standby_count))
            }
            0 | 1 => Recovery::Restart,
            2 => Recovery::DoubleCrash,
            3..6 => Recovery::Restore,
            6 => Recovery::MovedRestore,
            7 => Recovery::RestoreAndCrash,
            8 => Recovery::DoubleRestore,
            9 => Recovery::OldDisk,
            _ => Recovery::Crash,
        };
        self.transactions.clear();
        self.runner.run_step(Step::Recover(recovery)).map(drop)
    }

    fn switch_session(&mut self) -> Result<()> {
        self.session.number = self.rng.random_range(0..2);
        if self.rng.random_ratio(1, 3) {
            self.session.database = self.choose_database()?.unwrap_or("postgres".into());
        }
        Ok(())
    }

    /// Reads the first column of `query` from the reference, outside of any transaction.
    fn query_cluster(&mut self, query: &str) -> Result<Vec<String>> {
        self.runner
            .query_reference(&SessionName::new(2, "postgres"), query)
    }

    fn list_databases(&mut self) -> Result<Vec<String>> {
        self.query_cluster(&format!(
            "SELECT datname FROM pg_database WHERE oid >= {FIRST_DATABASE_OID} ORDER BY 1"
        ))
    }

    fn choose_database(&mut self) -> Result<Option<String>> {
        Ok(self.list_databases()?.choose(&mut self.rng).cloned())
    }

    fn list_prepared(&mut self) -> Result<Vec<String>> {
        self.query_cluster("SELECT gid FROM pg_prepared_xacts ORDER BY 1")
    }

    /// Commits or rolls back up to `limit` prepared transactions.
    fn finish_prepared(&mut self, limit: usize) -> Result<()> {
        let mut names = self.list_prepared()?;
        names.shuffle(&mut self.rng);
        for name in names.into_iter().take(limit) {
            let (database, _) = name.split_once('.').expect("the name has a database");
            let command = self.choose_text(&["COMMIT", "COMMIT", "ROLLBACK"]);
            self.runner.run_step(Step::Statement(
                SessionName::new(2, database),
                format!("{command} PREPARED '{name}'"),
            ))?;
        }
        Ok(())
    }

    fn run_statement(&mut self, sql: &str) -> Result<bool> {
        let sql = sql.split_whitespace().collect::<Vec<_>>().join(" ");
        self.runner
            .run_step(Step::Statement(self.session.clone(), sql))
    }

    fn control_transaction(&mut self) -> Result<()> {
        let Some(transaction) = self.transactions.get_mut(&self.session) else {
            self.transactions
                .insert(self.session.clone(), Transaction::default());
            return self.run_statement("BEGIN").map(drop);
        };
        let sql = match self.rng.random_range(0..12) {
            0..3 if transaction.savepoint_count > 0 => "ROLLBACK TO point".into(),
            3 if transaction.savepoint_count > 0 => {
                transaction.savepoint_count -= 1;
                "RELEASE point".into()
            }
            0..5 => {
                transaction.savepoint_count += 1;
                "SAVEPOINT point".into()
            }
            choice => {
                self.transactions.remove(&self.session);
                self.last_number += 1;
                match choice {
                    5 => "ROLLBACK".into(),
                    6..9 => format!(
                        "PREPARE TRANSACTION '{}.{}'",
                        self.session.database, self.last_number
                    ),
                    _ => "COMMIT".into(),
                }
            }
        };
        self.run_statement(&sql).map(drop)
    }

    fn run_random_template(&mut self) -> Result<()> {
        let indexes: Vec<usize> = (0..TEMPLATES.len()).collect();
        let index =
            indexes.choose_weighted(&mut self.rng, |&index| self.template_weights[index])?;
        let template = &TEMPLATES[*index];
        self.run_template(template.scope, template.sql)
    }

    /// Does nothing if the template does not apply to the current state.
    fn run_template(&mut self, scope: Scope, template: &str) -> Result<()> {
        if scope != Scope::Any && self.transactions.contains_key(&self.session) {
            return Ok(());
        }
        if scope == Scope::Exclusive
            && !(self.transactions.is_empty() && self.list_prepared()?.is_empty())
        {
            return Ok(());
        }
        if template.contains("{table}") && self.list_relations('r')?.is_empty() {
            self.run_template(Scope::Any, statements::CREATE_TABLE)?;
        }
        if scope == Scope::Idle {
            return self.run_cluster_template(template);
        }
        self.values.clear();
        let Some(script) = self.expand_template(template)? else {
            return Ok(());
        };
        if self.meets_stock_fault(&script)? {
            return Ok(());
        }
        for sql in script.split(';') {
            let is_in_transaction = self.transactions.contains_key(&self.session);
            if is_in_transaction && sql.trim().starts_with("VACUUM") {
                continue;
            }
            if !self.run_statement(sql)? && is_in_transaction {
                return self.roll_back_failure();
            }
        }
        Ok(())
    }

    fn roll_back_failure(&mut self) -> Result<()> {
        if self.transactions[&self.session].savepoint_count > 0 {
            return self.run_statement("ROLLBACK TO point").map(drop);
        }
        self.transactions.remove(&self.session);
        self.run_statement("ROLLBACK").map(drop)
    }

    /// Runs a template of [`Scope::Idle`], and continues in the database that it names.
    fn run_cluster_template(&mut self, template: &str) -> Result<()> {
        self.finish_prepared(usize::MAX)?;
        self.transactions.clear();
        self.runner.run_step(Step::Disconnect)?;
        // These statements inspect directories, so their result depends on orphaned files.
        if self.runner.has_orphaned_files() {
            self.runner.run_step(Step::Verify)?;
        }
        let previous_database = std::mem::replace(&mut self.session.database, "postgres".into());
        self.values.clear();
        if let Some(script) = self.expand_template(template)? {
            self.runner.run_step(Step::Disconnect)?;
            for sql in script.split(';') {
                self.run_statement(sql)?;
            }
        }
        let databases = self.list_databases()?;
        let named_databases = ["new_database", "database"].map(|name| self.values.get(name));
        let database = (named_databases.into_iter().flatten())
            .chain([&previous_database])
            .chain(&databases)
            .find(|database| databases.contains(database));
        self.session.database = database.map_or("postgres".into(), String::clone);
        Ok(())
    }

    /// Returns whether `script` could trigger one of two faults of unpatched PostgreSQL 17:
    ///
    /// - A transaction moves a table to another tablespace, inserts and rolls back. The indexes
    ///   then refer to tuples that the old storage lacks.
    /// - After a truncation that keeps the storage, an SP-GiST index uses cached block numbers.
    fn meets_stock_fault(&mut self, script: &str) -> Result<bool> {
        let table = (self.values.get("table").or(self.values.get("new_table"))).cloned();
        let Some(table) = table else {
            return Ok(false);
        };
        // ON COMMIT DELETE ROWS is such a truncation.
        if table.starts_with("temporary") && script.contains("USING spgist") {
            return Ok(true);
        }
        let has_spgist = script.contains("TRUNCATE")
            && (self.list_indexes(&table)?.iter()).any(|index| index.starts_with("spgist"));
        let Some(transaction) = self.transactions.get_mut(&self.session) else {
            return Ok(false);
        };
        if transaction.moved_tables.contains(&table) {
            return Ok(true);
        }
        if script.starts_with("ALTER TABLE") && script.contains("SET TABLESPACE") {
            transaction.moved_tables.insert(table.clone());
        }
        Ok(!transaction.used_tables.insert(table) && has_spgist)
    }

    fn list_relations(&mut self, kind: char) -> Result<Vec<String>> {
        let query = format!(
            "SELECT relname FROM pg_class WHERE oid >= 16384 AND relkind = '{kind}'
             AND relname ~ '_[0-9]+$' AND pg_table_is_visible(oid) ORDER BY 1"
        );
        self.runner.query_reference(&self.session, &query)
    }

    fn list_indexes(&mut self, table: &str) -> Result<Vec<String>> {
        let query = format!(
            "SELECT indexrelid::regclass::text FROM pg_index
             WHERE indrelid = '{table}'::regclass ORDER BY 1"
        );
        self.runner.query_reference(&self.session, &query)
    }

    /// Replaces the placeholders. Returns `None` if one has no possible value.
    fn expand_template(&mut self, template: &str) -> Result<Option<String>> {
        let mut text = String::new();
        let mut remainder = template;
        while let Some((prefix, suffix)) = remainder.split_once('{') {
            let (name, suffix) = suffix.split_once('}').expect("the braces are balanced");
            let Some(value) = self.get_value(name)? else {
                return Ok(None);
            };
            text.extend([prefix, &value]);
            remainder = suffix;
        }
        Ok(Some(text + remainder))
    }

    fn get_value(&mut self, name: &str) -> Result<Option<String>> {
        if !self.values.contains_key(name) {
            let Some(value) = self.choose_value(name)? else {
                return Ok(None);
            };
            self.values.insert(name.to_owned(), value);
        }
        Ok(self.values.get(name).cloned())
    }

    fn choose_value(&mut self, name: &str) -> Result<Option<String>> {
        let is_in_transaction = self.transactions.contains_key(&self.session);
        Ok(Some(match name {
            "boolean" => self.choose_text(&["on", "off"]),
            // PostgreSQL does not log the init fork of a Bloom index, so a crash corrupts it.
            "persistence" if self.has_method("bloom") => String::new(),
            "logging" if self.has_method("bloom") => "LOGGED".into(),
            "persistence" => self.choose_text(&["", "", "", "UNLOGGED"]),
            "logging" => self.choose_text(&["LOGGED", "UNLOGGED"]),
            "on_commit" => self.choose_text(&["PRESERVE", "DELETE"]),
            "publish_mode" => self.choose_text(&["streamed", "overlapped", "fenced"]),
            "catalog" => self.choose_text(&["pg_class", "pg_attribute", "pg_index"]),
            "strategy" => self.choose_text(&["WAL_LOG", "WAL_LOG", "FILE_COPY"]),
            "concurrently" if is_in_transaction => String::new(),
            "concurrently" => self.choose_text(&["", "", "CONCURRENTLY"]),
            "key" => self.rng.random_range(0..1000).to_string(),
            "predicate" => format!("id % {} = 0", self.choose_text(&["1", "2", "7", "97"])),
            "number" => {
                self.last_number += 1;
                self.last_number.to_string()
            }
            "first_id" | "last_id" => {
                let first_id = self.last_id + 1;
                self.last_id += [2, 40, 300, 300, 1500][self.rng.random_range(0..5)];
                self.values.insert("first_id".into(), first_id.to_string());
                self.values
                    .insert("last_id".into(), self.last_id.to_string());
                self.values[name].clone()
            }
            "rows" => return self.expand_template(statements::ROWS),
            "create_index" => return self.choose_new_index(),
            "new_table" => {
                self.last_table = self.expand_template("table_{number}")?.unwrap_or_default();
                self.last_table.clone()
            }
            "table" => {
                let tables = self.list_relations('r')?;
                if !tables.contains(&self.last_table) || self.rng.random_ratio(1, 3) {
                    let Some(table) = tables.choose(&mut self.rng) else {
                        return Ok(None);
                    };
                    self.last_table = table.clone();
                }
                self.last_table.clone()
            }
            "index" => {
                let Some(table) = self.get_value("table")? else {
                    return Ok(None);
                };
                return Ok(self.list_indexes(&table)?.choose(&mut self.rng).cloned());
            }
            "view" => return Ok(self.list_relations('m')?.choose(&mut self.rng).cloned()),
            "sequence" => return Ok(self.list_relations('S')?.choose(&mut self.rng).cloned()),
            _ => return self.choose_cluster_value(name),
        }))
    }

    /// Also sets `{new_index}` and `{maintenance}`.
    fn choose_new_index(&mut self) -> Result<Option<String>> {
        let method = self.index_methods[self.rng.random_range(0..self.index_methods.len())];
        let unique = if method.name == "unique" {
            "UNIQUE"
        } else {
            ""
        };
        for (name, template) in [
            ("unique", unique),
            ("new_index", &format!("{}_{{number}}", method.name)),
            ("definition", method.definition),
            ("maintenance", method.maintenance),
        ] {
            let Some(value) = self.expand_template(template)? else {
                return Ok(None);
            };
            self.values.insert(name.into(), value);
        }
        self.expand_template(statements::CREATE_INDEX)
    }

    /// Chooses a value that names a database or a tablespace.
    fn choose_cluster_value(&mut self, name: &str) -> Result<Option<String>> {
        Ok(Some(match name {
            "tablespace" if self.rng.random_ratio(3, 5) => {
                self.create_missing_tablespace(STORE_TABLESPACE)?
            }
            "tablespace" | "database_tablespace" if self.rng.random_ratio(2, 5) => {
                "pg_default".into()
            }
            "tablespace" | "database_tablespace" | "named_tablespace" => {
                let tablespace = self.choose_text(TABLESPACES);
                self.create_missing_tablespace(&tablespace)?
            }
            "database" => return self.choose_database(),
            "template" if self.rng.random_ratio(1, 3) => "template1".into(),
            "template" => self.choose_database()?.unwrap_or("template1".into()),
            "oid" => {
                let database = self.get_value("database")?.unwrap_or_default();
                let query = format!("SELECT oid FROM pg_database WHERE datname = '{database}'");
                return Ok(self.query_cluster(&query)?.pop());
            }
            // A name always has the same OID.
            "new_database" | "new_oid" => {
                let databases = self.list_databases()?;
                let Some((index, database)) = (0..MAX_DATABASE_COUNT)
                    .map(|index| (index, format!("database_{index}")))
                    .find(|(_, database)| !databases.contains(database))
                else {
                    return Ok(None);
                };
                match name {
                    "new_oid" => (FIRST_DATABASE_OID + index).to_string(),
                    _ => database,
                }
            }
            _ => panic!("unknown placeholder {name:?}"),
        }))
    }

    /// Returns `name`.
    fn create_missing_tablespace(&mut self, name: &str) -> Result<String> {
        let query = format!("SELECT oid FROM pg_tablespace WHERE spcname = '{name}'");
        if self.query_cluster(&query)?.is_empty() {
            self.runner.run_step(Step::Statement(
                SessionName::new(2, "postgres"),
                format!("CREATE TABLESPACE {name} LOCATION '{{tablespaces}}/{name}'"),
            ))?;
        }
        Ok(name.to_owned())
    }
}
