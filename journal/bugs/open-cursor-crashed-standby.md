# A hundred queries beside an open cursor crashed a standby

**Found by** an independent test by a model. Its checks after an upgrade printed "leaked hash_seq_search scan" on the standby. Release a92209c has the bug too.

**Symptom.** A `READ COMMITTED` transaction on a standby had an open cursor, as a PL/pgSQL `FOR` loop over a query does. Each further table that it planned added that warning to its commit.
After 100 of them, the backend failed with "too many active hash_seq_search scans" and then with a PANIC, which reset the standby. No data was lost.

**Cause.** The planner hook calls `ThereAreNoReadyPortals` to learn whether an older snapshot can use the plan. That function returns from its scan of the portals without `hash_seq_term`.
PostgreSQL's only caller raises an error at once, and the abort forgets the scan. The tests with cursors planned too few queries, and ignored the warning.

**Fix.** `upstream/ready-portal-scan.patch` ends the scan. The extension cannot do that, because the table of portals is private to its file.

**Test.** `standby_plans_many_queries_beside_an_open_cursor`.
