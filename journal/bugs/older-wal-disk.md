# A data directory started with an older copy of its WAL disk

**Found by** an independent test by a model.

**Symptom.** The copy had the last checkpoint, and the store lacked the later WAL. The server started, and a local table lost committed rows.

**Cause.** Nothing on the data disk showed on which WAL its files depended, so the missing WAL looked like that of a power loss.

**Fix.** `pagestage/required-wal` holds a WAL position, and a start is refused unless `pg_wal` or the store reaches it. Patch 100 reports each change of a local file that
depends on WAL: a page, including its hint bits; the commit log; a truncation; the removals after a commit; a relation map; a prepared transaction's file; a replication origin.
Unless the store is known to have that WAL, the flush position is written and synced first. A crash recovery records the end of the WAL before redo.

Rejected: a position that is written ahead, because a power loss would then refuse the start; and a wait for the store, which would stop local evictions, in critical sections too,
during an outage and on a full store.

**Tests.** The `older_wal_disk_*` tests in `old_disks.rs`.

**Cost.** At most one more sync per flush of the WAL, and only before such a change. A local page is copied before it is written. Neither was measured.
A failed write of the file is a panic, as for `pg_control`. A crashed directory of an earlier release has no position until its first start.
