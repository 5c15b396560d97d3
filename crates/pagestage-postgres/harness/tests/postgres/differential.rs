//! A short differential run, and reduced failures. `postgres/run-tests --schedules` runs longer ones.

use pagestage_postgres_harness::differential::{ScheduleOptions, replay_script, run_schedules};

use super::*;

#[test]
fn seeded_schedules_agree_with_a_server_without_the_extension() -> Result<()> {
    run_schedules(&ScheduleOptions {
        schedules: 20,
        seed: 1,
        jobs: 5,
        unpatched_reference: false,
        backups: false,
        builders: false,
    })
}

#[test]
fn seeded_schedules_agree_with_an_unpatched_server() -> Result<()> {
    run_schedules(&ScheduleOptions {
        schedules: 10,
        seed: 21,
        jobs: 5,
        unpatched_reference: true,
        backups: false,
        builders: false,
    })
}

#[test]
fn seeded_schedules_restore_random_times_from_a_backup() -> Result<()> {
    run_schedules(&ScheduleOptions {
        schedules: 4,
        seed: 31,
        jobs: 4,
        unpatched_reference: false,
        backups: true,
        builders: false,
    })
}

#[test]
fn seeded_schedules_with_a_builder_agree() -> Result<()> {
    run_schedules(&ScheduleOptions {
        schedules: 4,
        seed: 35,
        jobs: 4,
        unpatched_reference: false,
        backups: false,
        builders: true,
    })
}

#[test]
fn interrupted_redo_does_not_repeat_a_file_copy() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: CREATE DATABASE moved
          0@moved: CREATE TABLE table_1 AS SELECT 1
          \renew-base-copy
          \restart
          0@postgres: CREATE DATABASE copy TEMPLATE moved STRATEGY FILE_COPY
          0@postgres: ALTER DATABASE moved SET TABLESPACE local_a
          0@moved: INSERT INTO table_1 VALUES (2)
          \restore-and-crash",
    )
}

#[test]
fn redo_moves_a_database_to_where_an_orphaned_file_was_removed() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: CREATE DATABASE moved
          0@moved: BEGIN
          0@moved: CREATE TABLE table_1 TABLESPACE local_a AS SELECT 1
          0@postgres: CHECKPOINT
          \crash
          0@postgres: ALTER DATABASE moved SET TABLESPACE local_a
          \restore",
    )
}

#[test]
fn recovery_accepts_the_link_of_a_dropped_tablespace_whose_location_is_reused() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: DROP TABLESPACE local_a
          0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: CREATE UNLOGGED TABLE table_1 TABLESPACE local_a AS SELECT 1
          \crash
          \renew-base-copy
          \renew-base-copy
          \moved-restore",
    )
}

#[test]
fn repeated_redo_updates_the_relation_map_of_a_dropped_database() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE pagestage LOCATION '{tablespaces}/pagestage'
          0@postgres: CREATE DATABASE dropped TABLESPACE pagestage
          \renew-base-copy
          \renew-base-copy
          0@dropped: VACUUM FULL pg_class
          \disconnect
          0@postgres: DROP DATABASE dropped
          \restore-and-crash",
    )
}

#[test]
fn promoted_standby_keeps_its_tablespace_locations_in_a_crash() -> Result<()> {
    replay_script(
        r"\restore-standby 0
          0@postgres: CREATE TABLESPACE pagestage LOCATION '{tablespaces}/pagestage'
          0@postgres: CREATE TABLE table_1 TABLESPACE pagestage AS SELECT generate_series(1, 9000)
          \failover 0
          \crash",
    )
}

#[test]
fn standby_discards_the_buffers_of_a_crashed_transaction() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE pagestage LOCATION '{tablespaces}/pagestage'
          \restore-standby 0
          0@postgres: BEGIN
          0@postgres: CREATE TABLE table_1 TABLESPACE pagestage AS SELECT 1
          \verify-standby 0
          \crash
          \failover 0
          0@postgres: CHECKPOINT",
    )
}

#[test]
fn standby_reuses_the_location_of_a_tablespace_that_left_orphaned_files() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: BEGIN
          0@postgres: CREATE TABLE table_1 TABLESPACE local_a AS SELECT 1
          \verify-standby 0
          \crash
          0@postgres: DROP TABLESPACE local_a
          0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          \verify-standby 0",
    )
}

#[test]
fn repeated_redo_of_a_tablespace_drop_discards_the_buffers_of_orphaned_files() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: BEGIN
          0@postgres: CREATE TABLE table_1 TABLESPACE local_a AS SELECT 1
          \verify-standby 0
          \crash
          0@postgres: DROP TABLESPACE local_a
          0@postgres: CREATE TABLESPACE local_a LOCATION '{tablespaces}/local_a'
          0@postgres: CREATE TABLE table_2 TABLESPACE local_a AS SELECT 1
          \verify-standby 0
          \crash-standby 0
          \failover 0
          0@postgres: CHECKPOINT",
    )
}

#[test]
fn redo_without_full_pages_passes_the_insertion_into_a_dropped_brin_index() -> Result<()> {
    replay_script(
        r"\set full_page_writes = off
          0@postgres: CREATE TABLE table_1 AS SELECT generate_series(1, 1000) AS key
          0@postgres: CREATE INDEX brin_1 ON table_1 USING brin (key) WITH (pages_per_range = 1)
          0@postgres: CHECKPOINT
          0@postgres: INSERT INTO table_1 SELECT generate_series(1, 1000)
          0@postgres: SELECT brin_summarize_new_values('brin_1')
          0@postgres: DROP INDEX brin_1
          \crash",
    )
}

#[test]
fn invalid_unlogged_index_can_be_moved_after_a_crash() -> Result<()> {
    replay_script(
        r"0@postgres: CREATE TABLESPACE pagestage LOCATION '{tablespaces}/pagestage'
          0@postgres: CREATE UNLOGGED TABLE table_1 AS SELECT 1 AS id FROM generate_series(1, 2)
          0@postgres: CREATE UNIQUE INDEX CONCURRENTLY unique_2 ON table_1 (id) TABLESPACE pagestage
          \crash
          0@postgres: ALTER INDEX unique_2 SET TABLESPACE pg_default
          \restart",
    )
}
