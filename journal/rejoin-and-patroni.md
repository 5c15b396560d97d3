# A former primary's rejoin, and Patroni

## Problem

A model tried Patroni with its defaults. The replica, a `pg_basebackup`, died at the first checkpoint, the members' slots retained WAL forever, and the former primary failed each start until it was reinitialized.
Patroni's only request to a former primary is `standby.signal`, which the extension refused.

## How the files change

These were compared by reasoning; only the last row was built.

| Option | Consequence |
|---|---|
| Let Patroni delete the directory and restore it | It does that only after a failed `pg_rewind` or on a diverged timeline, and the timeline never changes. The member's logs and keys would be lost. |
| Continue from the local files after a clean shutdown | The shutdown checkpoint never reaches the store, and the successor writes other WAL at its position. The control file would have to return to an earlier checkpoint, with files that are ahead of it. |
| **Replace the replayed files by the base copy** | A standby that is too far behind already does that, with tests for power loss and missing disks. The cost grows with the local relations and the WAL since the base copy, and not with the store. |

The rejoin is therefore three steps in front of the refresh. The first writes a followed run that no run continues, so every later start repeats the refresh until one has completed.

## When it must refuse

Patroni also starts the *current* primary as a standby: after its own restart, and when it loses etcd. It then promotes that server again.
Always refusing would have left a cluster of one member without a server. Always accepting would discard commits with `synchronous_commit = local`, or WAL that an override has lost,
which a start as the primary would keep. The start refuses only while the store has no successor and lacks some of this server's WAL. After a clean shutdown, it lacks none.

A model that tested the first version found two more cases, which the start now refuses too:

| Case | What the rejoin destroyed |
|---|---|
| A restore had reused the former primary's tablespace location. | The successor's files. The rejoin took their stamp for that of an older disk, as a standby does. |
| A `cp -a` of the primary got `standby.signal`, as one creates a stock standby. | The tablespaces of the running original, to which the copy's links led. That server needed a restore. |

A stamp cannot tell a data directory from its fresh copy. A lock on each directory would miss a stopped original, and its descriptor would keep the disk from being unmounted.
Each start therefore records its path, and a refresh looks whether a data directory at that path has the same directories.
A plain standby emptied a reused location too, but it must still refresh an older copy of its own disk. Each stamp therefore names its owner, and a refresh refuses another owner.
A third guess was wrong: a rejoin does not discard a run that an override has lost entirely, because each start records its store LSN.

## Readiness

Patroni's own `/primary` says that a member holds the leader key, also while that server cannot reach the store. `/ready/primary` needs the read lease, which a promotion waits out, so at most one server returns 200.
