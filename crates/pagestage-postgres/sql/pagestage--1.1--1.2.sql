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
