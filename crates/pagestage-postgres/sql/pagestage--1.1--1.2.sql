\echo Use "ALTER EXTENSION pagestage UPDATE" to load this file. \quit

CREATE FUNCTION pagestage_get_tablespace()
RETURNS oid STABLE
LANGUAGE C AS 'MODULE_PATHNAME', 'get_tablespace_wrapper';

CREATE VIEW pagestage_local_relations AS
SELECT relation.oid::regclass AS relation, relkind, spcname AS tablespace,
       pg_catalog.pg_table_size(relation.oid) AS total_bytes
FROM pg_catalog.pg_class AS relation
JOIN pg_catalog.pg_database ON datname = pg_catalog.current_database()
JOIN pg_catalog.pg_tablespace AS tablespace
  ON tablespace.oid = coalesce(nullif(reltablespace, 0), dattablespace)
WHERE relation.oid >= 16384 AND relkind IN ('r', 'm', 'i') AND relpersistence <> 't'
  AND relnamespace <> 'pg_toast'::regnamespace
  AND tablespace.oid IS DISTINCT FROM pagestage_get_tablespace();

GRANT SELECT ON pagestage_local_relations TO PUBLIC;

CREATE FUNCTION pagestage_list_builders()
RETURNS TABLE (name text, is_free boolean)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_builders_wrapper';

CREATE VIEW pagestage_builders AS SELECT * FROM pagestage_list_builders();

CREATE FUNCTION pagestage_list_build_names()
RETURNS TABLE (build_id text, index_name text, builder text)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_build_names_wrapper';

CREATE OR REPLACE VIEW pagestage_builds AS
SELECT build_id, pid, datname, index_relid, phase, wait_reason, total_bytes, published_bytes,
       bytes_per_second, elapsed_ms * interval '1 ms' AS elapsed, index_name, builder
FROM pagestage_list_builds() LEFT JOIN pagestage_list_build_names() USING (build_id)
LEFT JOIN pg_catalog.pg_database ON oid = datid;

REVOKE ALL ON FUNCTION pagestage_list_builders, pagestage_list_build_names FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pagestage_list_builders, pagestage_list_build_names TO pg_read_all_stats;
GRANT SELECT ON pagestage_builders TO pg_read_all_stats;

CREATE FUNCTION pagestage_list_standbys()
RETURNS TABLE (name text, received_end bigint, replayed_end bigint, lag_bytes bigint, lag_ms bigint,
               xmin xid, catalog_xmin xid, silence_ms bigint)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_standbys_wrapper';

CREATE VIEW pagestage_standbys AS
SELECT name, '0/0'::pg_lsn + received_end AS receive_lsn, '0/0'::pg_lsn + replayed_end AS replay_lsn,
       lag_bytes, lag_ms * interval '1 ms' AS lag, xmin, catalog_xmin,
       silence_ms * interval '1 ms' AS silence
FROM pagestage_list_standbys();

REVOKE ALL ON FUNCTION pagestage_list_standbys FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pagestage_list_standbys TO pg_read_all_stats;
GRANT SELECT ON pagestage_standbys TO pg_read_all_stats;
