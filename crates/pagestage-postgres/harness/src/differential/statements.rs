//! The statements from which schedules are drawn.
//!
//! A template is a list of statements. Each placeholder has one value in all of them.

use Scope::{Any, Autocommit, Exclusive, Idle};

/// The state that a template needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    Any,
    /// The session is not in a transaction block.
    Autocommit,
    /// No transaction is open or prepared.
    Exclusive,
    /// Like [`Self::Exclusive`], in the only session, which is in the database `postgres`.
    Idle,
}

pub struct Template {
    pub weight: u32,
    pub scope: Scope,
    pub sql: &'static str,
}

const fn define_template(weight: u32, scope: Scope, sql: &'static str) -> Template {
    Template { weight, scope, sql }
}

pub const CREATE_TABLE: &str = "CREATE {persistence} TABLE {new_table} (id int, key int, payload text) \
     TABLESPACE {tablespace}; INSERT INTO {new_table} {rows}";

pub const CREATE_DATABASE: &str = "CREATE DATABASE {new_database} TEMPLATE {template} \
     TABLESPACE {database_tablespace} STRATEGY {strategy} OID {new_oid}";

/// The value of `{create_index}`.
pub const CREATE_INDEX: &str = "CREATE {unique} INDEX {concurrently} {new_index} ON {table} \
     USING {definition} TABLESPACE {tablespace}";

/// The value of `{rows}`. One payload in 97 is large enough for the TOAST table.
pub const ROWS: &str = "SELECT id, id * 7919 % 1000 AS key, CASE WHEN id % 97 = 0 \
     THEN (SELECT string_agg(md5((id + part)::text), '') FROM generate_series(1, 150) AS part) \
     ELSE md5(id::text) END AS payload FROM generate_series({first_id}, {last_id}) AS id";

/// Its free space delays the pruning that would end a standby's snapshot.
pub const CREATE_SPARSE_TABLE: &str = "CREATE TABLE {new_table} WITH (fillfactor = 30) \
     TABLESPACE {tablespace} AS {rows}; ALTER TABLE {new_table} SET (fillfactor = 100)";

/// Changes of rows, for the time in which a standby has a snapshot.
pub const ROW_CHANGES: &[&str] = &[
    "INSERT INTO {table} {rows}",
    "UPDATE {table} SET key = (key + {key}) % 1000 WHERE {predicate}",
    "UPDATE {table} SET payload = reverse(payload) WHERE {predicate}",
    "DELETE FROM {table} WHERE {predicate}",
];

/// MVCC-safe statements that can omit, freeze or mark the row versions that such a snapshot needs.
pub const MAINTENANCE_COMMANDS: &[&str] = &[
    "{create_index}",
    "REINDEX INDEX {concurrently} {index}",
    "REINDEX TABLE {concurrently} {table}",
    "DROP INDEX CONCURRENTLY {index}",
    "VACUUM FULL {table}",
    "CLUSTER {table} USING {index}",
    "VACUUM (FREEZE {boolean}) {table}",
    "VACUUM FULL {catalog}",
    "SELECT count(brin_summarize_new_values(oid)) FROM pg_class \
     WHERE relname ~ '^brin_[0-9]+$' AND pg_table_is_visible(oid)",
    "CHECKPOINT",
];

#[rustfmt::skip]
pub const TEMPLATES: &[Template] = &[
    // Relations.
    define_template(8, Any, CREATE_TABLE),
    define_template(3, Any, "CREATE {persistence} TABLE {new_table} TABLESPACE {tablespace} AS {rows}"),
    define_template(1, Any, "CREATE TEMPORARY TABLE temporary_{number} ON COMMIT {on_commit} ROWS TABLESPACE {tablespace} AS {rows}"),
    define_template(1, Any, "CREATE MATERIALIZED VIEW view_{number} TABLESPACE {tablespace} AS {rows}; CREATE INDEX btree_{number} ON view_{number} ((key + {number})) TABLESPACE {tablespace}"),
    define_template(1, Any, "REFRESH MATERIALIZED VIEW {view}"),
    define_template(1, Any, "CREATE {persistence} SEQUENCE sequence_{number} START {first_id}"),
    define_template(1, Any, "ALTER SEQUENCE {sequence} RESTART {first_id}"),
    define_template(1, Any, "ALTER SEQUENCE {sequence} SET {logging}"),
    define_template(3, Any, "DROP TABLE {table}"),
    // Rows.
    define_template(12, Any, "INSERT INTO {table} {rows}"),
    define_template(1, Any, "INSERT INTO {table} SELECT * FROM {table} WHERE {predicate} ORDER BY id LIMIT 20 ON CONFLICT DO NOTHING"),
    define_template(2, Any, "COPY {table} (id, key) FROM PROGRAM 'seq -f %.0f,{key} {first_id} {last_id}' CSV"),
    define_template(5, Any, "UPDATE {table} SET key = (key + {key}) % 1000 WHERE {predicate}"),
    define_template(3, Any, "UPDATE {table} SET payload = reverse(payload) WHERE {predicate}"),
    define_template(4, Any, "DELETE FROM {table} WHERE {predicate}"),
    define_template(1, Any, "SELECT count(*) FROM (SELECT FROM {table} WHERE {predicate} FOR SHARE) AS locked"),
    define_template(2, Any, "SELECT count(*), sum(hashtext(entry::text)) FROM {table} AS entry"),
    define_template(1, Any, "INSERT INTO {table} {rows} WHERE 1 / ({last_id} - id) >= 0"),
    // Indexes.
    define_template(14, Any, "{create_index}"),
    define_template(4, Any, "{create_index}; INSERT INTO {table} {rows}; {maintenance}"),
    define_template(4, Any, "{create_index}; INSERT INTO {table} {rows}; {maintenance}; DROP INDEX {new_index}"),
    define_template(1, Any, "CREATE UNIQUE INDEX {concurrently} unique_{number} ON {table} ((id % 500)) TABLESPACE {tablespace}; DROP INDEX unique_{number}"),
    define_template(4, Any, "REINDEX INDEX {concurrently} {index}"),
    define_template(2, Any, "REINDEX (TABLESPACE {tablespace}) TABLE {concurrently} {table}"),
    define_template(3, Any, "ALTER INDEX {index} SET TABLESPACE {tablespace}"),
    define_template(3, Any, "DROP INDEX {concurrently} {index}"),
    // Rewrites and truncations.
    define_template(3, Any, "TRUNCATE {table}"),
    define_template(3, Any, "TRUNCATE {table}; INSERT INTO {table} {rows}"),
    define_template(1, Autocommit, "BEGIN; TRUNCATE {table}; COPY {table} (id, key) FROM PROGRAM 'seq -f %.0f,{key} {first_id} {last_id}' CSV FREEZE; COMMIT"),
    define_template(4, Any, "ALTER TABLE {table} SET {logging}"),
    define_template(4, Any, "ALTER TABLE {table} SET TABLESPACE {tablespace}"),
    define_template(2, Any, "ALTER TABLE {table} ALTER key TYPE int USING 999 - key"),
    define_template(1, Any, "ALTER TABLE {table} ALTER id TYPE int"),
    define_template(1, Any, "CLUSTER {table} USING {index}"),
    define_template(2, Autocommit, "VACUUM FULL {table}"),
    define_template(3, Autocommit, "VACUUM (FREEZE {boolean}, ANALYZE) {table}"),
    define_template(3, Autocommit, "DELETE FROM {table} WHERE id > (SELECT avg(id) FROM {table}); VACUUM {table}"),
    define_template(1, Autocommit, "ALTER INDEX ALL IN TABLESPACE {named_tablespace} SET TABLESPACE {tablespace}"),
    define_template(1, Exclusive, "VACUUM FULL {catalog}"),
    define_template(1, Exclusive, "REINDEX TABLE {catalog}"),
    // The server.
    define_template(4, Any, "CHECKPOINT"),
    define_template(1, Any, "SET pagestage.staging = {boolean}"),
    define_template(1, Any, "SET pagestage.publish_mode = {publish_mode}"),
    define_template(1, Any, "SET max_parallel_maintenance_workers = 2"),
    // Databases and tablespaces.
    define_template(2, Idle, CREATE_DATABASE),
    define_template(1, Idle, "DROP DATABASE {database}"),
    define_template(1, Idle, "DROP DATABASE {database}; CREATE DATABASE {database} TABLESPACE {database_tablespace} OID {oid}"),
    define_template(2, Idle, "ALTER DATABASE {database} SET TABLESPACE {database_tablespace}"),
    define_template(1, Idle, "DROP TABLESPACE {named_tablespace}"),
];
