\echo Use "ALTER EXTENSION pagestage UPDATE" to load this file. \quit

CREATE FUNCTION pagestage_list_build_history()
RETURNS TABLE (
    build_id text, datid oid, abort_reason text, index_name text, start_unix_ms bigint,
    total_bytes bigint, elapsed_ms bigint, phase_seconds text, wait_seconds text)
LANGUAGE C AS 'MODULE_PATHNAME', 'list_build_history_wrapper';

CREATE VIEW pagestage_build_history AS
SELECT build_id, datname, index_name,
       CASE WHEN abort_reason IS NULL THEN 'committed' ELSE 'aborted' END AS outcome, abort_reason,
       pg_catalog.to_timestamp(start_unix_ms / 1000.0) AS start_time,
       elapsed_ms * interval '1 ms' AS elapsed, total_bytes,
       phase_seconds::jsonb, wait_seconds::jsonb
FROM pagestage_list_build_history() LEFT JOIN pg_catalog.pg_database ON oid = datid;

REVOKE ALL ON FUNCTION pagestage_list_build_history FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pagestage_list_build_history TO pg_read_all_stats;
GRANT SELECT ON pagestage_build_history TO pg_read_all_stats;
