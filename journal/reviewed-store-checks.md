# Review of the relaxed and missing checks of the store and the library

A model that had not written these checks compared each with the code. [The PostgreSQL tests](reviewed-postgres-checks.md) have their own review.

## Relaxed checks

| Exception | Verdict |
|---|---|
| The library's auditor relaxed its checker six times | **Cannot be reviewed.** Its programs were temporary, and only one change was recorded. No test of the project depends on them. |
| The fault checker accepts the extents of an overlapped build before its `finish` | Kept. The mode promises them (F7). Only that build's own extent files are exempt, and those of an aborted build must disappear. |
| It accepts `BuildEnded` from a replaced writer | Kept. The build must have aborted for another reason than the store's refusal, and a test covers both cases. |
| It omits the local directories of a replaced writer that has not restarted | Kept. P2 promises their cleanup at the restart, which `restart_keeps_permanent_relations_and_removes_staged_ones` and the crash tests check. |
| A descriptor fault is skipped while another is active | Kept. The process is already at its limit, so the second would inject nothing. |
| One read in five may miss its prefetch, instead of one in ten | Kept. It checks speed, and the fault that it guards against makes a third of the reads wait. |
| The parallel HNSW test compares recall with a local build | Kept. The index is approximate, so the exact answer was a wrong expectation. The test also requires a worker's join, and a consistent store. |
| The `extents` fuzz target accepts a refused frame | Kept. The full verification must then refuse the extent too. |
| The benchmark accepts `BuildAborted` from a read | Kept. It applies only to the build that is read, and returns no page. |
| Smaller or more tolerant benchmarks | No safety checks. `ten-cycles` can miss a leak below 2.5% per cycle; the fault checker requires that no staged or aborted file remains. |
| CI skipped the quarantine model's larger bounds | **Restored.** They take 91 s for 15.8 million states. A second model now has five voters and changes of the voters. |

## Changed and deleted tests

Another model reviewed each changed or removed line of test and checker code between d935cb3 and 2c69d9b, those for PostgreSQL included.
The changes that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| The mutation `TruncateAfterReadError` only had to make an LSN go back | **Restored** to P1 or P5. The schedule now looks up a relation that it has just made durable; 13 of 13 runs detected the loss. |
| That mutation disables both guards of a log's recovery | Kept. It tests the checker, and either guard alone prevents the loss. Each guard has its own test in `log_recovery.rs`. |
| The control of `full-store-blocks-database-drop` had free space | **Replaced.** It runs `DROP TABLE` on the full store. The earlier control, `DROP DATABASE` after a checkpoint, relied on a fix that was undone. |
| `lost-transaction-reported-committed` passed if its second client failed | **Restored.** That client must have its id, or wait for the store. |
| Tests of an outage ignore the read lease (`Testbed::begin_outage`) | Kept. Their assertions are unchanged, and cover the seconds before the lease expires. Other tests let it expire. |
| `full-follower-cannot-reach-drop` has a disk of 200 MiB instead of 140 | Kept, because `small-follower-stays-full` has the smaller disk, as a known issue. |
| A promoted standby skipped the check of a new tablespace's location | [A bug](bugs/promotion-refused-new-tablespace.md), now fixed. |

## Fixes whose test had not been seen to fail

Each fix was undone in today's code, and its test failed.

| Fix | Test |
|---|---|
| A prepared build's extents are repaired | **New,** on real processes: `prepared_build_survives_the_replacement_of_every_disk` |
| A failed checkpoint does not end a deletion | **New:** `failed_checkpoint_does_not_end_the_deletion_of_compacted_files` |
| A promotion syncs `pg_wal` | **New:** the scenario `power-loss-after-promotion`. Without the sync, four segments were lost. |
| A killed export leaves no file | `killed_export_leaves_no_file` |
| `cluster init` refuses a changed compute host | `init_refuses_a_changed_compute_host_until_its_directory_is_deleted` |
| No table is created in a dropped tablespace | `table_is_not_created_in_a_concurrently_dropped_tablespace` |
| A recovery exposes an index that had become valid | `index_that_became_valid_just_before_a_crash_is_exposed` |
| The truncation of a visibility map can be cancelled | `truncation_of_a_visibility_map_waits_outside_its_critical_section` |

The removal of the buffer set's lock was not undone, because the pool was redesigned with it. Its test pauses a process at every fault point of the pool.
The limit on the delay between two scans of a catalog has no test; it only decides how soon space is freed.

## Checks that are still missing

| Gap | What covers it in part |
|---|---|
| In fault runs, two processes never race on one page or fork size | The failure cases for evictions and extensions |
| The finish model has one generation, and the quarantine models have no snapshots | Fault runs and the cluster tests |
| Simulated power loss cannot detect a missing directory sync | The scenarios that cut the power of an ext4 image: exports, tablespaces, standbys and a promotion |
| The causes of one digest mismatch and of one paused node's answer were only inferred | The checks that found them are unchanged |
| The systemd units are not started, and the alert rules are not evaluated | A test that each metric in a rule exists |
| TLS handshakes, `writer-id` and `node.address` have no fuzz target | `rustls` parses the handshakes. The two files have a few numbers, and tests for unknown formats. |
