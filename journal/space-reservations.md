# Reserving space before accepting work

## Problem

A full store refused pages in the writer's log. The log is acknowledged in order, so everything behind such a page waited: commits, checkpoints, recovery and the drop that would free the space.
[Two budgets](full-store.md), reserved transaction IDs and a search for sessions that wait for a lock let some drops through. Eight known issues remained, because each kind of work needed its own path.

## Decision

The refusal moved to the last point at which work can still fail: the start of a statement, and its reads and extensions. The log accepts everything else, and a node keeps space free for that (Q1 to Q6).
These options were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the reserve? | It is a number, which a node subtracts from its free space. | Preallocated files would also hold against other programs. They cost over 1 GiB for each replica of a default server, need reuse in place for the Raft log and the images, and fail on copy-on-write file systems. |
| Who refuses? | The writer, by the state in each heartbeat's answer. | The leader sees only pages, which are too late to fail. |
| What bounds the work between two measurements? | A grant with each heartbeat. | A state alone is up to a second old, in which a load writes more than the margin of a small disk. A request for each extension adds a round trip. |
| What stops a writer that ignores its grants? | Nothing, once it has a reservation. | A floor in the log brings the waiting drop back, exactly when it is needed. |
| What does a quota count? | The uncompressed live relations. | Stored bytes include history and garbage, so a drop would help only five minutes later, and the limit would depend on compaction. |
| May a deletion use the reserve? | No. It has a margin of its own above the reserve. | One `DELETE` can write as much as its table holds. |
| Is a base copy part of the reservation? | No. It counts as a deletion, and a start continues with the previous copy if it fails. | Its size is unknown before it is written. |

The cap of a sixteenth of the disk lets a default server, which reserves 1.2 GiB, run on a file system of 200 MiB. There the reserve is smaller than the worst case.
The cap first counted the whole file system. A few test servers would then have found a shared disk of 252 GiB full with 13 GiB free, so it now omits the files of other programs.

Two smaller faults had other causes. Logged pages now need only the log's space, and not that for extents. A pass before `finish` waits half a second for a full store, and not the whole timeout.

## A follower with a small disk

With the rules above, the scenario with a follower of 140 MiB still failed in 4 of 6 runs. The first guess was one stall, and the logs showed two causes.
In one run the follower's log had taken the space of its checkpoint. In three it had caught up, and ended just below the 30 MiB that the scenario expects, with over 40 MiB of log files that held no live entry.

A follower now stops at `disk_reserve` while the others have a quorum with space (Q7), which replaces a timer of 5 s after each early reclamation. A full node also deletes its recycled log files.
The scenario then passed 5 of 5 runs, with 39 to 64 MiB free. The follower no longer fills its own disk, so in the variant that needs a completely full one, another program takes the rest.

## The seeded run

`test_random_fills.py` fills a store of three nodes under load, and then restarts, kills, restores or promotes a server, or restarts store nodes. In the first run of 34 seeds with six moments each, 33 seeds passed.
In the other, the full store ended the standby's reader lease while its promotion waited for the previous read lease, and the standby reset. A full store now keeps the leases for five minutes after a change of the writer. The same 34 seeds then passed, with 204 moments.

A property test found that a disk without a free byte still gave grants if the reserve was zero.

## The tests of the budgets

The change deleted the tests of the budgets, although most of their states still occur. A commit, a backlog or a transaction ID no longer waits on a full store, but it waits during an outage, and the store can return full.
Pages are also refused until a server's first heartbeat has logged its reservation. The fault point `manager.heartbeat.skip_reservation` prolongs that state. The restored cases all passed without a change of the system.

| State | Test |
|---|---|
| `DROP TABLE`, `DROP INDEX CONCURRENTLY` or `DROP SCHEMA` waits for the lock of a commit that waits for the store. | `drops_complete_behind_the_lock_of_a_commit_that_waits_for_the_store` |
| A drop follows more WAL or pages than the log holds, with a reservation and before it. | `drop_completes_behind_more_wal_than_the_log_holds`, `drop_completes_behind_more_pages_than_the_log_holds` |
| A drop, its event trigger, or a writer whose lock it needs has no transaction ID. | `store_that_returns_full_gives_a_drop_an_id` |
| Drops of 1 and 30 pages follow a log's capacity of pages, and become visible without `flush_log`. | `a_full_store_refuses_growth_and_logs_writes_drops_and_aborts` |
| Pages stay refused, an abort admits none of them, and a build behind them fails. | `refused_pages` in `crates/pagestage/tests/faults` |

Two expectations have changed. The reservation now ends a refusal, and not the drop behind it. The checks that commits wait again after a drop are gone, because `is_refusing_pages` is false for every database with a reservation.

## What remains

If another program takes the last byte of a disk, including the space that the node releases, the node cannot write. The replay at a start then still waits.

A quota does not count extents before their commit. An overlapped build of 8 MiB uploaded all of its pages under a quota of 1.6 MiB, so the passes before `finish` now stop at the quota.
A [builder](bugs/builder-upload-exceeded-quota.md) checks the quota before its upload.

The first start after an upgrade writes the control page before the server reserves space, and so waited on a full store. That write now makes a reservation of one page when it is refused.
[Restores and promotions](bugs/restore-refused-without-reservation.md) use the same write.
