# An older `pg_xact` file lets `VACUUM` remove committed rows

**Open.** Found by a model, from the limits of the [check of local pages](older-page-enters-wal.md).

One file in `pg_xact` is replaced by an older version. The server takes the later commits for aborts, and logs the removal of their rows, so every restore and standby lacks them.
Stock PostgreSQL does the same. A whole older directory is refused (W9), and the file does not enter the base copy (W10). An older file in `pg_multixact/members` probably has a similar effect; that was not tested.

These pages have no LSN, but the number of commits in a page only grows until a record zeroes that page. No option below was built.

| Option | Difficulty |
|---|---|
| Record the count at each write, and check each read after recovery | Redo reads the older page, and adds the commits since the checkpoint. They can make up for the missing ones. |
| Record the counts at each checkpoint, check them before redo, and check each read | It is the likely fix. The counts must omit the pages that redo from that checkpoint zeroes, and must apply only once the control file has that checkpoint. Either mistake refuses a correct start. |
| Rebuild `pg_xact` from the base copy and the WAL at each start | Each start would read the whole base copy, and a running server is not covered. |

**Test.** `known_issue_older_commit_log_lets_vacuum_remove_committed_rows`.
