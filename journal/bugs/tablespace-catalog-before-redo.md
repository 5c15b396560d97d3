# The read of `pg_tablespace` before redo refused starts, and missed a lost disk

**Found by** an independent test by a model, in the fix for [stale links](stale-tablespace-link.md). After a truncation of the commit log, a standby or a
restored server failed with "could not access status of transaction". After `VACUUM FULL`, a standby started without a tablespace's disk, and the base copy
after its promotion lacked the tables. A promotion also fenced the primary although the standby had lost a tablespace.

**Cause.** Before redo, the catalog's file can be older than the commit log, which no longer has its transactions, and older than the relation map, which
names a file without pages. The checks before the fence omitted the directories.

**Fix.** A row whose transaction is not in the commit log counts as live, and so does every link if the file lacks `pg_default`. A promotion checks the directories before the fence.
The file also lacks the rows since the last restartpoint, so the startup process remembers the tablespaces that its redo has created.

**Tests.** The scenarios `restore-reads-truncated-commit-log`, `standby-start-reads-truncated-commit-log`, `vacuum-full-hides-lost-tablespace` and
`promotion-with-lost-tablespace` in `tests/scenarios`, and `promotion_checks_a_tablespace_that_is_newer_than_the_last_restartpoint`.

**Cost.** In those two states a stale link can refuse the start, until it is removed. The catalog's file is read once per link.
