# An older `pg_xact` file let `VACUUM` remove committed rows

**Found by** a model, from the limits of the [check of local pages](older-page-enters-wal.md).

One file in `pg_xact` was replaced by an older version. The server took the later commits for aborts, and logged the removal of their rows, so every restore and standby lacked them.
Stock PostgreSQL does the same.

## Decision

These pages have no LSN, but an entry stays until the server zeroes its page, so an older version has fewer entries (W14). One rule covers `pg_xact`, both logs of `pg_multixact`, `pg_commit_ts` and `pg_subtrans`.

| Option | Verdict |
|---|---|
| A hash of each written page | Power loss can keep a newer page than its hash, and a snapshot of one disk can too. Only a lower bound tolerates that. |
| Record the count at each write, and check after redo | Redo reads the older page, and adds the commits since the checkpoint. They can make up for the missing ones. |
| Count the files at each checkpoint | It reads every log each time, misses a page that was evicted since, and would record the count of a replaced file. |
| Rebuild the logs from the base copy and the WAL at each start | Each start would read the whole base copy, and a running server is not covered. |
| Record the count at each write for reads, and save those counts at each checkpoint for the next start | Chosen. |

The difficulty is that a count can legitimately fall. Redo zeroes a page and fills it again, the end of a recovery clears lost multixacts, a wraparound reuses a file's name, and so does
`track_commit_timestamp`. The first design had a rule for each, from the next transaction ID and the state of the recovery. One rule replaced them: a write that lowers a count removes the saved counts first.
Until the next checkpoint, a start then takes the files as they are.

The counts are saved after the stamps, because W9 accepts a copy of a disk from before an interrupted checkpoint.

## Limits

- A deleted file cannot be told from a truncation, unless it was the only one of `pg_xact`. The server fails to read it, except in redo, which takes it for zeros.
- A page in shared memory is not read again, and its next write repairs the file.
- [The visibility map, `pg_filenode.map`](older-visibility-map.md) and [`pg_twophase`](missing-state-file-drops-relations.md) have their own rules. `pg_replslot`, `pg_logical`, `pg_serial` and `pg_notify` have none.
- The cost was not measured. A read of a page opens one more file, a write two, and a checkpoint has up to three more syncs and one for each changed file.

**Tests.** `restores::outdated_status_logs`, and the unit tests in `status_counts.rs`.
