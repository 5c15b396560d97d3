//! Finds the indexes to rebuild. Names reach the server only as parameters, or as it has quoted them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use crate::error::{Error, Result};

/// The indexes of each database that a job rebuilds. The names are in SQL's syntax.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    All,
    Tables(BTreeSet<String>),
    Indexes(BTreeSet<String>),
}

/// An index that has storage.
#[derive(Debug, Clone)]
pub(crate) struct Index {
    pub(crate) oid: u32,
    pub(crate) table: u32,
    /// Qualified and quoted.
    pub(crate) name: String,
    pub(crate) table_name: String,
    pub(crate) bytes: u64,
    /// With its TOAST table.
    pub(crate) table_bytes: u64,
    /// Whether a builder can build it. The server would build any other itself, beyond its job limit.
    pub(crate) suits_builder: bool,
    pub(crate) obstacle: Option<Obstacle>,
}

/// Why the job cannot rebuild an index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("the index is invalid")]
    Invalid,
    #[error("PostgreSQL cannot rebuild the index of an exclusion constraint concurrently")]
    ExclusionConstraint,
    /// `MAINTAIN` allows the build, but not the removal of what a failed one leaves.
    #[error("the role lacks the privileges of the table's owner, or USAGE on its schema")]
    NotOwner,
}

/// One run of a postmaster, and a database in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Instance {
    pub(crate) database: DatabaseIdentity,
    pub(crate) start_time: std::time::SystemTime,
}

/// Stays the same across failovers, and changes with a restore from a dump.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatabaseIdentity {
    pub(crate) system_identifier: i64,
    pub(crate) oid: u32,
}

pub(crate) async fn read_instance(client: &Client) -> Result<Instance> {
    let query = "SELECT system_identifier, oid, pg_postmaster_start_time()
                 FROM pg_control_system(), pg_database WHERE datname = current_database()";
    let row = client.query_one(query, &[]).await?;
    Ok(Instance {
        database: DatabaseIdentity {
            system_identifier: row.get(0),
            oid: row.get(1),
        },
        start_time: row.get(2),
    })
}

/// A relation that a session locks exclusively has its estimated size, because measuring it would wait.
const LIST_INDEXES: &str = "
    WITH RECURSIVE selected(oid) AS (
        SELECT unnest($1::oid[])
        UNION SELECT inhrelid FROM selected JOIN pg_inherits ON inhparent = selected.oid
              JOIN pg_class ON pg_class.oid = inhrelid AND relispartition),
    locked AS MATERIALIZED (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
    SELECT i.oid, t.oid, i.oid::regclass::text, t.oid::regclass::text,
           CASE WHEN i.oid IN (TABLE locked) THEN 8192::int8 * i.relpages ELSE pg_relation_size(i.oid) END,
           CASE WHEN t.oid IN (TABLE locked) THEN 8192::int8 * t.relpages
                ELSE pg_relation_size(t.oid) + coalesce(pg_relation_size(t.reltoastrelid), 0) END,
           i.relpersistence = 'p'
           AND i.relam IN (SELECT oid FROM pg_am WHERE amname IN ('btree', 'hash', 'gist', 'spgist', 'gin', 'ivfflat', 'hnsw'))
           AND (
               SELECT count(*) = 2 FROM (VALUES (i.reltablespace), (t.reltablespace)) AS used(oid)
               JOIN pg_database ON datname = current_database()
               JOIN pg_tablespace ON pg_tablespace.oid = coalesce(nullif(used.oid, 0), dattablespace)
               WHERE spcname = current_setting('pagestage.tablespace', true)),
           indisvalid, indisexclusion,
           pg_has_role(t.relowner, 'USAGE') AND has_schema_privilege(t.relnamespace, 'USAGE')
    FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid JOIN pg_class AS t ON t.oid = indrelid
    WHERE i.relkind = 'i' AND t.relkind IN ('r', 'm') AND t.relpersistence <> 't' AND t.oid >= 16384
      AND ($1 IS NULL OR i.oid IN (TABLE selected) OR t.oid IN (TABLE selected))";

/// Returns the selected indexes, with partitions expanded, and an error for each name that selects nothing.
pub(crate) async fn list_indexes(
    client: &Client,
    selection: &Selection,
) -> Result<(Vec<Index>, Vec<String>)> {
    let (relations, problems) = match selection {
        Selection::All => (None, Vec::new()),
        Selection::Tables(names) => resolve_names(client, names, "table", "rpm").await?,
        Selection::Indexes(names) => resolve_names(client, names, "index", "iI").await?,
    };
    let rows = client.query(LIST_INDEXES, &[&relations]).await?;
    let indexes = rows.iter().map(|row| {
        // The size of a relation that has just been dropped is null.
        let get_size = |column| row.get::<_, Option<i64>>(column).unwrap_or(0) as u64;
        Index {
            oid: row.get(0),
            table: row.get(1),
            name: row.get(2),
            table_name: row.get(3),
            bytes: get_size(4),
            table_bytes: get_size(5),
            suits_builder: row.get(6),
            obstacle: match (row.get(7), row.get(8), row.get(9)) {
                (false, _, _) => Some(Obstacle::Invalid),
                (_, true, _) => Some(Obstacle::ExclusionConstraint),
                (_, _, false) => Some(Obstacle::NotOwner),
                _ => None,
            },
        }
    });
    Ok((indexes.collect(), problems))
}

/// Looks each name up in the role's own search path, as SQL syntax or else literally.
async fn resolve_names(
    client: &Client,
    names: &BTreeSet<String>,
    noun: &str,
    kinds: &str,
) -> Result<(Option<Vec<u32>>, Vec<String>)> {
    const RESOLVE_NAME: &str = "
        SELECT oid, relkind::pg_catalog.text, relpersistence::pg_catalog.text FROM pg_catalog.pg_class
        WHERE oid OPERATOR(pg_catalog.=) coalesce(
            pg_catalog.to_regclass($1), pg_catalog.to_regclass(pg_catalog.quote_ident($1)))::pg_catalog.oid";
    const FIRST_USER_OID: u32 = 16384;
    let (mut relations, mut problems) = (Vec::new(), Vec::new());
    client.batch_execute("RESET search_path").await?;
    for name in names {
        let problem = match (client.query_opt(RESOLVE_NAME, &[name]).await).map_err(Error::from) {
            Ok(None) => "it does not exist".to_owned(),
            Ok(Some(row)) if !kinds.contains(row.get::<_, &str>(1)) => {
                "it is another kind of relation".to_owned()
            }
            Ok(Some(row))
                if row.get::<_, u32>(0) < FIRST_USER_OID || row.get::<_, &str>(2) == "t" =>
            {
                "it is a system catalog or temporary".to_owned()
            }
            Ok(Some(row)) => {
                relations.push(row.get(0));
                continue;
            }
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => error.to_string(),
        };
        problems.push(format!("cannot select the {noun} {name}: {problem}"));
    }
    (client.batch_execute("SET search_path = pg_catalog, pg_temp")).await?;
    Ok((Some(relations), problems))
}

/// The current state of one index of a table.
#[derive(Debug, Clone)]
pub(crate) struct TableIndex {
    pub(crate) oid: u32,
    /// Neither qualified nor quoted.
    pub(crate) name: String,
    pub(crate) quoted_name: String,
    pub(crate) quoted_table_name: String,
    pub(crate) is_valid: bool,
}

pub(crate) async fn list_table_indexes(client: &Client, table: u32) -> Result<Vec<TableIndex>> {
    let query =
        "SELECT oid, relname::text, oid::regclass::text, indisvalid, indrelid::regclass::text
                 FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = $1";
    let rows = client.query(query, &[&table]).await?;
    let indexes = rows.iter().map(|row| TableIndex {
        oid: row.get(0),
        name: row.get(1),
        quoted_name: row.get(2),
        is_valid: row.get(3),
        quoted_table_name: row.get(4),
    });
    Ok(indexes.collect())
}
