//! Checks of one server. Those of a primary's indexes and files need sessions without transactions,
//! but permit prepared ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pagestage_cluster::LocalCluster;
use pagestage_proto::{DatabaseId, Lsn, PAGE_SIZE, ReadPoint};

use super::hnsw::Graph;
use super::index_method::{self, Scan};
use super::instance::{Instance, STORE_TABLESPACE, TABLESPACES};
use super::script::SessionName;
use crate::Session;

/// `FirstUnpinnedObjectId`. The catalogs, their TOAST tables and their indexes have lower OIDs.
const FIRST_UNPINNED_OID: u32 = 12000;

/// A relation of one database, as the catalog describes it.
pub struct Relation {
    name: String,
    kind: String,
    persistence: String,
    tablespace: String,
    /// The relation's number, if it were in the store.
    number: u64,
    /// The path of the first segment, relative to the data directory.
    path: String,
    /// The table of an index.
    table: Option<String>,
    is_btree: bool,
    is_valid: bool,
    /// A transaction older than the index prevents its use.
    has_xmin_limit: bool,
    /// `None` if a prepared transaction has an exclusive lock on its table, or an index or TOAST
    /// relation of that table.
    block_count: Option<i64>,
    is_user_defined: bool,
    is_catalog: bool,
}

/// The relations of each database.
pub type Catalogs = BTreeMap<String, Vec<Relation>>;

/// Lines that are equal on servers with the same logical contents.
pub type Description = Vec<String>;

/// Returns a session that no schedule uses, and that is therefore in no transaction.
fn get_session<'a>(instance: &'a mut Instance, database: &str) -> Result<&'a mut Session> {
    instance.get_session(&SessionName::new(3, database))
}

pub fn describe_server(instance: &mut Instance) -> Result<(Description, Catalogs)> {
    describe_contents(instance, false)
}

/// Omits what a standby does not show: unlogged relations and prepared transactions.
pub fn describe_replica(instance: &mut Instance) -> Result<(Description, Catalogs)> {
    describe_contents(instance, true)
}

fn describe_contents(instance: &mut Instance, is_replica: bool) -> Result<(Description, Catalogs)> {
    let session = get_session(instance, "postgres")?;
    let mut lines = describe_cluster(session)?;
    lines.retain(|line| !(is_replica && line.starts_with("prepared")));
    let mut catalogs = Catalogs::new();
    for database in list_databases(session)? {
        let mut describe_database = || -> Result<_> {
            let session = get_session(instance, &database)?;
            let relations = list_relations(session, is_replica)?;
            Ok((describe_relations(session, &relations)?, relations))
        };
        let (descriptions, relations) =
            describe_database().with_context(|| format!("in {database}"))?;
        lines.extend(descriptions.iter().map(|line| format!("{database}.{line}")));
        catalogs.insert(database, relations);
    }
    Ok((lines, catalogs))
}

pub fn compare_descriptions(actual: &[String], expected: &[String]) -> Result<()> {
    let subtract = |left: &[String], right: &[String]| -> Vec<String> {
        let lines = left.iter().filter(|line| !right.contains(line));
        lines.cloned().collect()
    };
    ensure!(
        actual == expected,
        "the contents differ: {:?}, but {:?} on the reference",
        subtract(actual, expected),
        subtract(expected, actual)
    );
    Ok(())
}

pub fn check_databases(instance: &mut Instance, catalogs: &Catalogs) -> Result<()> {
    for (database, relations) in catalogs {
        let session = get_session(instance, database)?;
        check_relations(session, relations).with_context(|| format!("in {database}"))?;
    }
    Ok(())
}

/// Shared catalogs, and temporary relations that a crash has left in the catalog, are omitted.
fn list_relations(session: &mut Session, omits_unlogged: bool) -> Result<Vec<Relation>> {
    let rows = session.query_rows(&format!(
        "WITH owners AS MATERIALIZED (
             SELECT coalesce(indrelid, relation) AS oid
             FROM pg_locks LEFT JOIN pg_index ON indexrelid = relation
             WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL
             AND database = (SELECT oid FROM pg_database WHERE datname = current_database())),
         locked AS (TABLE owners UNION SELECT oid FROM pg_class WHERE reltoastrelid IN (TABLE owners))
         SELECT class.oid::regclass::text, relkind::text, relpersistence::text, spcname::text,
                pg_database.oid::bigint << 32 | pg_relation_filenode(class.oid)::bigint,
                pg_relation_filepath(class.oid), indrelid::regclass::text,
                relam = 403, indisvalid IS NOT FALSE,
                indcheckxmin IS TRUE
                    AND age(pg_index.xmin) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid),
                CASE WHEN coalesce(indrelid, class.oid) NOT IN (TABLE locked)
                     THEN pg_relation_size(class.oid) / {PAGE_SIZE} END,
                relnamespace = 'public'::regnamespace AND relname !~ '^spatial_ref_sys',
                class.oid < {FIRST_UNPINNED_OID}
         FROM pg_class AS class LEFT JOIN pg_index ON indexrelid = class.oid
         JOIN pg_database ON datname = current_database()
         JOIN pg_tablespace ON pg_tablespace.oid = coalesce(nullif(reltablespace, 0), dattablespace)
         WHERE relkind IN ('r', 'i', 't', 'm', 'S') AND relpersistence <> 't' AND NOT relisshared
         AND NOT ({omits_unlogged} AND relpersistence = 'u')
         ORDER BY 1"
    ))?;
    let parse_row = |row: postgres::Row| Relation {
        name: row.get(0),
        kind: row.get(1),
        persistence: row.get(2),
        tablespace: row.get(3),
        number: row.get::<_, i64>(4) as u64,
        path: row.get(5),
        table: row.get(6),
        is_btree: row.get(7),
        is_valid: row.get(8),
        has_xmin_limit: row.get(9),
        block_count: row.get(10),
        is_user_defined: row.get(11),
        is_catalog: row.get(12),
    };
    Ok(rows.into_iter().map(parse_row).collect())
}

/// Returns the names of the databases that a schedule can change.
pub fn list_databases(session: &mut Session) -> Result<Vec<String>> {
    session.query_column("SELECT datname::text FROM pg_database WHERE NOT datistemplate ORDER BY 1")
}

/// Returns a line for each database, tablespace and prepared transaction.
fn describe_cluster(session: &mut Session) -> Result<Vec<String>> {
    session.query_column(
        "SELECT format('database %s in %s', datname, spcname)
         FROM pg_database JOIN pg_tablespace ON pg_tablespace.oid = dattablespace
         UNION ALL SELECT 'tablespace ' || spcname FROM pg_tablespace
         UNION ALL SELECT 'prepared transaction ' || gid FROM pg_prepared_xacts ORDER BY 1",
    )
}

/// Returns a line for each user-defined relation, with a digest of its rows. It only reads.
fn describe_relations(session: &mut Session, relations: &[Relation]) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for relation in relations.iter().filter(|relation| relation.is_user_defined) {
        let name = &relation.name;
        let contents = match (relation.block_count, relation.kind.as_str()) {
            (None, _) => "locked".into(),
            (_, "i") => format!("valid: {}", relation.is_valid),
            (_, "S") => session.query_value(&format!("SELECT last_value::text FROM {name}"))?,
            _ => session.query_value(&format!(
                "SELECT format('%s rows, digest %s', count(*), sum(hashtextextended(entry::text, 0)))
                 FROM {name} AS entry"
            ))?,
        };
        lines.push(format!(
            "{name} (persistence {}, in {}): {contents}",
            relation.persistence, relation.tablespace
        ));
    }
    Ok(lines)
}

/// Runs amcheck and compares index scans with sequential scans, on the user-defined relations and
/// on the catalogs that schedules rewrite.
fn check_relations(session: &mut Session, relations: &[Relation]) -> Result<()> {
    let has_writers: bool =
        session.query_value("SELECT pg_is_in_recovery() OR EXISTS (TABLE pg_prepared_xacts)")?;
    let has_old_transaction: bool = session.query_value(
        "SELECT pg_snapshot_xmin(snapshot) < pg_snapshot_xmax(snapshot)
         FROM pg_current_snapshot() AS snapshot",
    )?;
    for relation in relations {
        let name = &relation.name;
        let table = relation.table.as_ref().unwrap_or(name);
        let is_selected = relation.is_user_defined
            || ["pg_class", "pg_attribute", "pg_index"].contains(&table.as_str());
        if !is_selected || !relation.is_valid || relation.block_count.is_none() {
            continue;
        }
        if relation.table.is_none() {
            // An old transaction makes amcheck expect too much of dead rows. Any standby takes a later
            // one that crashed for running, and a concurrent rebuild omits their TOAST values.
            let problems: Vec<String> = session.query_column(&format!(
                "SELECT msg FROM verify_heapam('{name}', check_toast => true)
                 WHERE NOT ({has_old_transaction}
                            AND (msg ~ '^toast value .* not found in toast table'
                                 OR pg_is_in_recovery() AND msg ~ '^tuple is root of chain')
                            AND NOT EXISTS (SELECT FROM {name} WHERE ctid = format('(%s,%s)', blkno, offnum)::tid))"
            ))?;
            ensure!(problems.is_empty(), "amcheck: {name}: {problems:?}");
            continue;
        }
        if relation.is_btree {
            // The stricter function excludes prepared transactions and redo.
            let function = match has_writers {
                true => "bt_index_check",
                false => "bt_index_parent_check",
            };
            session.run_statement(&format!("SELECT {function}('{name}', true)"))?;
        }
        if relation.is_user_defined && !relation.has_xmin_limit {
            check_index_scan(session, name, table)?;
        }
    }
    Ok(())
}

fn check_index_scan(session: &mut Session, name: &str, table: &str) -> Result<()> {
    let (method, number) = index_method::parse_index_name(name)
        .with_context(|| format!("expected an index named METHOD_NUMBER, found {name}"))?;
    // A rebuild makes the leftover of a failed `REINDEX CONCURRENTLY` valid. It has this prefix and the
    // same definition as the original, so the planner can choose either.
    let index = &format!("{}_{number}", method.name);
    let predicate = method.scan.get_predicate(number).unwrap_or_default();
    match method.scan {
        // An index-only scan also verifies the visibility map.
        Scan::Ambiguous => {
            let query = format!("SELECT id FROM {table} WHERE {predicate} ORDER BY id");
            session.run_script("SET enable_seqscan = off; SET enable_bitmapscan = off")?;
            let actual: Vec<i32> = session.query_column(&query)?;
            session.run_statement("RESET enable_seqscan")?;
            let expected: Vec<i32> = session.query_without_index(&query)?;
            ensure!(
                actual == expected,
                "an index-only scan returns {} rows of {table}, which differ from the {} of a sequential scan",
                actual.len(),
                expected.len()
            );
        }
        Scan::Predicate(_) => {
            session.compare_scans(index, &format!("{table} WHERE {predicate}"))?;
        }
        Scan::Distance | Scan::GraphDistance => {
            session.run_script(
                "SET ivfflat.probes = 100; SET hnsw.ef_search = 1000;
                 SET hnsw.iterative_scan = relaxed_order",
            )?;
            let query = format!("SELECT ctid::text FROM {table}");
            let distance = index_method::DISTANCE.replace("{number}", number);
            let (actual, entry_count) =
                query_and_count_entries(session, index, &format!("{query} ORDER BY {distance}"))?;
            let mut missing = BTreeSet::<String>::from_iter(session.query_without_index(&query)?);
            let row_count = missing.len();
            let mut min_count = row_count;
            if let Scan::GraphDistance = method.scan {
                let graph = Graph::read(session, name)?;
                (graph.check_rows(session, table, &missing))
                    .with_context(|| format!("in {name}"))?;
                min_count = if graph.has_removed_element {
                    0
                } else {
                    row_count / 100
                };
            }
            ensure!(
                actual.iter().all(|tuple| missing.remove(tuple))
                    && actual.len() >= min_count
                    && (entry_count > 0 || row_count == 0),
                "{index} returns {} rows for {entry_count} entries, and misses {} of the {row_count} of {table}",
                actual.len(),
                missing.len()
            );
        }
    }
    Ok(())
}

/// Returns the rows of `query`, and the number of entries that its scan of `index` has returned. That
/// includes the entries of dead rows, which can be all that an approximate scan finds.
fn query_and_count_entries(
    session: &mut Session,
    index: &str,
    query: &str,
) -> Result<(Vec<String>, i64)> {
    let count_query = format!(
        "SELECT sum(pg_stat_get_xact_tuples_returned(oid))::bigint FROM pg_class
         WHERE relname ~ '^{index}(_|$)'"
    );
    // A session resets these counters only between transactions.
    session.run_statement("BEGIN")?;
    let previous_count: i64 = session.query_value(&count_query)?;
    let rows = session.query_with_index(index, query)?;
    let entry_count = session.query_value::<i64>(&count_query)? - previous_count;
    session.run_statement("COMMIT")?;
    Ok((rows, entry_count))
}

/// Checks that the store holds the logged `relations` of its tablespace and no others (P2), and that
/// no catalog is public (R9).
/// `relations` are those of all databases.
pub fn check_store(
    session: &mut Session,
    cluster: &LocalCluster,
    store_database: DatabaseId,
    relations: &[Relation],
) -> Result<()> {
    let mut client = cluster.create_client()?;
    let mut list_sizes = |at| -> Result<(Lsn, BTreeMap<u64, i64>)> {
        let (lsn, infos) = client.list_relations(store_database, at)?;
        let sizes = (infos.iter()).map(|info| {
            (
                info.relation.number.0,
                info.fork_sizes[0].unwrap_or(0).into(),
            )
        });
        Ok((lsn, sizes.collect()))
    };
    let (lsn, mut visible) = list_sizes(ReadPoint::Latest)?;
    let (_, mut stored) = list_sizes(ReadPoint::ProvisionalAt(lsn))?;
    let numbers: Vec<i64> =
        session.query_column("SELECT relation_number::bigint FROM pagestage_relations")?;
    let mut orphans: BTreeSet<u64> = numbers.into_iter().map(|number| number as u64).collect();
    for relation in relations {
        if relation.tablespace != STORE_TABLESPACE {
            continue;
        }
        orphans.remove(&relation.number);
        if relation.persistence != "p" {
            continue;
        }
        let sizes = match relation.is_catalog {
            true if visible.contains_key(&relation.number) => bail!("{} is public", relation.name),
            true => &mut stored,
            false => &mut visible,
        };
        let (actual, expected) = (sizes.remove(&relation.number), relation.block_count);
        // A concurrent build that failed after its upload stays hidden.
        ensure!(
            actual.map_or(!relation.is_valid, |_| expected.is_none()
                || actual == expected),
            "{} has {expected:?} blocks, but {actual:?} in the store",
            relation.name
        );
    }
    ensure!(
        visible.is_empty(),
        "the store has relations that no catalog has: {visible:?}"
    );
    ensure!(
        orphans.is_empty() || session.count_rows("pg_prepared_xacts")? > 0,
        "hidden relations {orphans:?} are in no catalog"
    );
    Ok(())
}

/// Removes the local files that crashed transactions have left, as PostgreSQL never does. No
/// transaction may be prepared. The directories of `skipped_tablespace` stay unchanged.
pub fn remove_orphaned_files(
    instance: &Instance,
    relations: &[Relation],
    skipped_tablespace: Option<&str>,
) -> Result<()> {
    let server = &instance.server;
    let mut session = server.connect()?;
    // The next checkpoint expects the files of dropped relations to exist.
    session.run_statement("CHECKPOINT")?;
    // Redo recreates such files, and then cannot empty the location of a dropped tablespace.
    let names: Vec<String> = session.query_column("SELECT spcname::text FROM pg_tablespace")?;
    for name in (TABLESPACES.iter()).filter(|&name| !names.iter().any(|other| other == name)) {
        instance.empty_location(name)?;
    }
    let directories: Vec<String> = session.query_column(&format!(
        "SELECT CASE spcname WHEN 'pg_default' THEN 'base'
                ELSE format('pg_tblspc/%s/PG_17_%s', oid, catalog_version_no) END
         FROM pg_tablespace, pg_control_system() WHERE spcname NOT IN ('pg_global', '{}')",
        skipped_tablespace.unwrap_or_default()
    ))?;
    let is_template: BTreeMap<String, bool> = (session
        .query_rows("SELECT oid::text, datistemplate FROM pg_database")?)
    .into_iter()
    .map(|row| (row.get(0), row.get(1)))
    .collect();
    let paths: BTreeSet<_> = relations.iter().map(|relation| &relation.path).collect();
    let root = server.get_data_directory();
    for directory in directories {
        for (_, database) in list_numbered_files(&root.join(&directory))? {
            let directory = format!("{directory}/{database}");
            match is_template.get(&database) {
                // Redo repeats the copy of a failed CREATE DATABASE, but not its removal.
                None => fs::remove_dir_all(root.join(directory))?,
                Some(true) => {}
                // A restore can lack the last record of a database's move, which removes the source.
                Some(false)
                    if !paths
                        .iter()
                        .any(|path| Path::new(path).starts_with(&directory)) =>
                {
                    fs::remove_dir_all(root.join(directory))?
                }
                Some(false) => {
                    for (path, number) in list_numbered_files(&root.join(&directory))? {
                        if !paths.contains(&format!("{directory}/{number}")) {
                            fs::remove_file(path)?;
                        }
                    }
                }
            }
        }
    }
    Ok(())
}

/// Returns each entry of `directory` whose name starts with a number, and that number.
fn list_numbered_files(directory: &Path) -> Result<Vec<(PathBuf, String)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let stem = name.split(['_', '.']).next().unwrap_or_default();
        if stem.parse::<u32>().is_ok() {
            files.push((entry.path(), stem.to_owned()));
        }
    }
    Ok(files)
}

/// Fails if a process crashed, or if one that serves no client logged an error.
pub fn check_log_line(line: &str) -> Result<()> {
    let is_crash = [
        " PANIC: ",
        "TRAP: ",
        "terminated by signal",
        "reinitializing",
    ]
    .iter()
    .any(|text| line.contains(text));
    let is_background_error = line.contains(" ERROR:  ")
        && !line.contains("client backend ERROR:")
        && !line.contains("parallel worker ERROR:");
    ensure!(!is_crash && !is_background_error, "server log: {line}");
    Ok(())
}
