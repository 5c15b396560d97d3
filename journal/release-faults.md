# The faults of release b8b6a62, and their tests

A test that passes after a fix may also have passed before it. So the tests were copied into the release's
tree and run against its programs, once each unless noted. Two lines of the release were changed for that: a fault
point before its name lookup, and the position of `manager.segment.allocate`, so that it can simulate `EOPNOTSUPP`.

| Fault | Test | Result on the release |
|---|---|---|
| Redo of a database's move drops its relations | `database_that_moved_between_local_tablespaces_keeps_its_tables_in_the_store` | The index has a zero page at block 0 |
| A reused database OID empties an index | `database_with_the_oid_of_a_dropped_one_keeps_its_index` | The index has 0 blocks |
| A failed start empties unlogged tables | `start_that_lacks_staging_space_keeps_all_unlogged_tables`, `start_whose_staging_write_fails_keeps_all_unlogged_tables` | 0 of 60,000 rows |
| | `unlogged_tables_that_fill_the_quota_fit_again` | The start fails |
| Redo for a dropped BRIN index | `records_of_a_dropped_index_are_skipped_without_full_page_writes` | SIGSEGV in redo |
| Checks of files overlook the store | `template_with_a_table_in_the_store_cannot_make_it_the_default_tablespace` | The statement succeeds |
| | `tablespace_lists_each_of_its_databases_once` | A database is missing |
| A lost `pg_class` row | `vacuum_full_of_pg_class_keeps_the_rows_of_an_open_transaction` | The TOAST relation is gone |
| A crash during `CREATE DATABASE` | `crash_during_create_database_leaves_nothing_in_the_store` | 14 relations stay in the store |
| A failed write to standard error | `server_starts_and_builds_although_its_log_cannot_be_written` | The server stays in recovery |
| | `panic_of_a_service_thread_answers_the_request_even_if_its_report_panics` | No answer in 60 s |
| A truncation after `ENOSPC` | `commit_empties_a_temporary_table_that_lost_a_write` | The connection closes |
| | `vacuum_truncates_an_unlogged_table_that_lost_a_write` | PANIC |
| Waits block a barrier | `drop_database_does_not_wait_for_a_publish`, `barrier_passes_a_blocked_read_and_the_sessions_that_wait_for_it` | Still blocked after 120 s |
| A name lookup blocks a read | `blocked_or_failing_name_lookup_delays_no_read_and_no_stop` | Still blocked after 60 s |
| A corrupt page on the leader | `a_latest_read_succeeds_with_a_corrupt_image_on_the_leader` | The read times out |
| A node discards its log | `rewritten_entries_stay_compacted_after_their_compaction_is_purged` | "checkpoint at index 10 and entries 7..=7" |
| Leaked Raft log files | `recycled_files_of_a_killed_node_are_deleted` | 8 files instead of 3 |
| No reclamation after a snapshot | `replica_reclaims_after_a_long_installation` | The file remains after 60 s, in 3 of 4 runs |
| Small builds stay staged | `small_builds_under_load_leave_a_bounded_backlog_and_do_not_hurry_a_large_one` | 101 deletions are pending |
| SIGHUP ends a node | `sighup_does_not_end_a_node_without_tls` | The node exits |
| No metrics for the alerts | `sighup_reloads_certificates_and_keeps_them_if_the_files_are_invalid`, `compute_node_reports_that_it_is_not_attached` | The metrics do not exist |
| A failed concurrent build is public | `concurrent_build_that_fails_after_its_build_phase_stays_hidden` | Other nodes see 166 blocks |
| `fallocate` reserves nothing | `granted_space_is_not_granted_again_if_the_file_system_reserves_nothing` | The space is granted twice |

What this does not show:

- The reclamation test needs the replica's first scan to begin during the installation. It passed once on the
  release, on an overloaded machine. A missed overlap cannot fail it.
- `nodes_serve_although_standard_error_fails` passes on the release, so it only guards against a regression.
- Three tests fail there for want of a fault point or a module, which says nothing:
  `table_is_not_created_in_a_concurrently_dropped_tablespace`, `index_that_became_valid_just_before_a_crash_is_exposed`
  and `truncation_of_a_visibility_map_waits_outside_its_critical_section`. Each [fails when its fix is undone](reviewed-store-checks.md).
- The release recorded no WAL position when its catalog was full. That code is gone, and its successor's test,
  `full_catalog_stops_neither_the_wal_nor_drops`, needs a restore, which the release lacks.

## Opening the release's data

The upgrade test needs a store and a data directory that the release wrote. Building the release in the test would need
the Git history and a second server build. A checked-in archive of 1.5 MB holds both a clean and a crashed state; zstd's
long mode removes what they share. A shell script writes it with the release's own programs, because today's test
library speaks another protocol version. The archive depends on the byte order and alignment of x86-64.
