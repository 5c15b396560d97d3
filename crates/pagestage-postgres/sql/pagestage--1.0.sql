\echo Use "CREATE EXTENSION pagestage" to load this file. \quit

CREATE FUNCTION pagestage_list_builds()
RETURNS TABLE (
    build_id text, pid integer, datid oid, index_relid oid, phase text, wait_reason text,
    total_bytes bigint, published_bytes bigint, bytes_per_second bigint, elapsed_ms bigint)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_builds_wrapper';

CREATE VIEW pagestage_builds AS
SELECT build_id, pid, datname, index_relid, phase, wait_reason, total_bytes, published_bytes,
       bytes_per_second, elapsed_ms * interval '1 ms' AS elapsed
FROM pagestage_list_builds() LEFT JOIN pg_catalog.pg_database ON oid = datid;

CREATE FUNCTION pagestage_list_statistics()
RETURNS TABLE (name text, value bigint)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_statistics_wrapper';

CREATE VIEW pagestage_statistics AS SELECT * FROM pagestage_list_statistics();

CREATE FUNCTION pagestage_relation_number(regclass)
RETURNS numeric STRICT
LANGUAGE C AS 'MODULE_PATHNAME', 'find_relation_number_wrapper';

CREATE FUNCTION pagestage_list_relations()
RETURNS TABLE (relation_number numeric, datid oid, relfilenode oid, state text, total_bytes bigint)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_relations_wrapper';

CREATE VIEW pagestage_relations AS SELECT * FROM pagestage_list_relations();

REVOKE ALL ON FUNCTION pagestage_list_builds, pagestage_list_statistics, pagestage_list_relations
FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pagestage_list_builds, pagestage_list_statistics, pagestage_list_relations
TO pg_read_all_stats;
GRANT SELECT ON pagestage_builds, pagestage_statistics, pagestage_relations TO pg_read_all_stats;
