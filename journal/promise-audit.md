# Promise audit

A model that wrote none of the audited code recorded what clients sent and received while nodes failed under load, and checked that record against the promises.
It then wrote the fixes of findings 1 to 3, and repeated the audit on commit 37efe2dc. No run lost data or gave a wrong answer, and the repeat found no violation.
[Earlier audits](earlier-promise-audits.md) cover previous commits.

## Method

The load and the checker are temporary programs outside the repository. Each run had three to five store nodes, a primary, two standbys, two builders, a backup agent and a standalone compute node,
in one network namespace of a busy 32-core machine. The data was on tmpfs. Caches were small, retention was 8 s, and `pagestage.builder_timeout` was 5 s.

| Clients | What they do |
|---|---|
| Transactions | Append their ID to lists with skewed keys, and change an indexed row, a table in the store and a local table. Some roll back, and some use two-phase commit. |
| Readers | Read the lists on the primary, the standbys and a primary that is being replaced. They compare scans of eight access methods with sequential scans in the same snapshot. |
| Rebuilds | `REINDEX CONCURRENTLY` of B-tree, GiST and HNSW indexes on 12,000 and 30,000 changing rows: local and on builders, serial and parallel, in each publish mode, and with timeouts and operators' aborts. |
| The nightly job | Runs on a partitioned table, with builders. Some runs are killed, are interrupted or have a deadline. |
| Backups | `backup list`, `verify` and `prune` run beside the agent. Listed points are restored, started and read, and a quarter of the restores get a SIGKILL within 3 s. |
| Command line | Imports, exports and drops relations of the compute node, and controls its builds. |

Five injectors run at once, and each starts a fault every few seconds:

| Target | Faults |
|---|---|
| Store | Kills of one, two or all nodes; clean restarts; pauses; one-way, two-way and partial partitions; packet loss; drains; old and empty disks |
| Servers | Kills, also during recovery and of single processes; pauses; partitions; bursts of cancels; old disks; restores; promotions, also two at once and killed ones; rejoins |
| Builders | Kills and pauses of the builder and of its servers; clean stops; partitions; old and empty disks |
| Agent | Kills, pauses and partitions; a second agent; stops that outlast its lease |
| Compute node | Kills, pauses and partitions; replacement while it is cut off |

Each run ends with the deletion of the store and all servers, and three restores from the repository into a new cluster.

## Promises that the record decided

All of them held in the repeat.

| Promise | Check |
|---|---|
| P1: committed pages equal what was written | Each export equals the import that its LSN selects. No later read on a primary has an index that an acknowledged rebuild has replaced. |
| P2, B7: a failed build leaves nothing | No read shows an aborted import or table. At the end, the store and the catalog have the same relations, no build runs, and no staged or job file remains. |
| P3, P4: no failed eviction, and only documented refusals | Every SQL error is a cancel, a timeout, a deadlock, a recovery conflict, an operator's abort, or the end of a connection, a node or an epoch. |
| P5, P6: acknowledged commits survive | The final tables have each acknowledged commit and `PREPARE`, no aborted one, and no part of one. Each read is a prefix of the final list. |
| A replaced primary acknowledges nothing, gives no stale answer, and cannot start | Its clients stay connected, and each of their answers is compared with the earlier acknowledgements. |
| A standby shows the state at its replay position, also after a rejoin | Each read is compared with the WAL positions of the commits, and with the session's earlier reads. |
| P7: a rebuilt index has each row once | A scan follows each rebuild, and amcheck each of a B-tree. For HNSW, each visible row must occur once in the raw pages. |
| P8: each listed point is restorable | A copy has every commit that was acknowledged before its target, none that began after it, and valid indexes that are not older than the target. `verify` succeeds, and no point within the retention leaves the list. |
| No transaction ID is assigned twice, and `pg_xact_status` tells the outcome | The IDs of all list transactions, and the status of each unacknowledged commit |
| The nightly job reports what it did | Exit codes against reports, and reports against the OIDs of the indexes |
| A build has one outcome; "latest" is linearizable; `abort` and `pause` take effect | All answers of the command line |
| Everything continues after the last fault | All clients end within 180 s, and `cluster status` succeeds. |

## Promises that it did not decide

- Power loss. A kill keeps unsynced writes.
- Full, slow or corrupt disks, quotas, the loss of a zone, overrides, and a restore of all store disks.
- That no page of an unfinished build is sent to the store. Clients see only that none is visible.
- The stated delays, the latency bounds and the scale target. The machine's load average reached 700.
- TLS and roles, S3, WAL archives, the contents of base backups, Patroni, logical replication, delayed standbys, waived commit waits and upgrades.
- Builders with another installation, and hosts of the library other than PostgreSQL and the compute node.

## Counts

| | Before the repeat | Repeat |
|---|--:|--:|
| Version | 0bb9f4e9 to 80137cec; five runs as shipped | 37efe2dc, with fault points |
| Runs, and seconds of faults in each | 16 of 200 to 380 | 5 of 300 |
| Requests | 280,794 | 75,379 |
| Acknowledged list transactions | 108,339 | 27,286 |
| Reads of lists on primaries, and on standbys | 13,872 and 49,058 | 3,857 and 13,651 |
| Concurrent rebuilds of B-tree, GiST and HNSW indexes | 867, 653 and 409 | 217, 154 and 113 |
| Indexes that the nightly job rebuilt | 1,363 | 428 |
| Indexes from builders, and failed jobs | 2,134 and 143 | 578 and 52 |
| Promotions and rejoins | 91 and 75 | 26 and 22 |
| Restores from the repository, and those into a new cluster | 201 and 48 | 62 and 15 |
| Imports and exports | 2,051 and 2,532 | 522 and 705 |
| Faults of the store, servers, builders, agent and compute node | 666, 448, 388, 444 and 310 | 207, 152, 135, 133 and 130 |
| Findings | 6 | 0 |

## Findings

| # | Finding | Outcome |
|---|---|---|
| 1 | A rebuild on a builder failed during an election. | [Fixed](bugs/deposed-leader-refused-job.md) |
| 2 | After the kill of a job's postmaster, its worker used a core without end, and its files stayed. | [Fixed](bugs/builder-worker-outlived-postmaster.md) |
| 3 | The end time of a backup's window fell back while the agent caught up. | [Fixed](bugs/window-end-fell-back.md) for one agent |
| 4 | During repeated elections, a compute node's successor waited 64 s and a promotion 50 s, because each election restarts the wait for the lease. | The guide had said "up to 10 s", and is corrected. |
| 5 | After a burst of cancels, a successful nightly job left two invalid indexes that its report omitted. Only later reports list them. | The guide is corrected. |
| 6 | A commit returned with a warning while its server was killed, and other nodes did not yet see its relation. | The manual had named only a cancel as a cause, and is corrected. |

The checker now accepts what the corrected manual permits for findings 4 to 6. It also accepts the error "has already committed or aborted" after a fence or an operator's abort.
That statement must fail, but the message does not name the cause. Two further relaxations concern the load's own cancels: the error of a terminated parallel worker, and a job that gives an index up with an expected error before its fourth attempt.

## Checks of the audit itself

The checker detected each of 30 corruptions of a real record, such as a lost commit, a stale read, a missing index entry, and a copy with a commit from after its target.

The load had two defects:

- **Complete scans used the wrong index.** `count(DISTINCT id)` made the planner choose the primary key, so most complete scans of the larger table's other indexes proved nothing. Range scans, amcheck and the HNSW check were not affected.
  The query was corrected before the last three runs of the repeat, in which all 1,150 complete scans used the intended index. The checker now fails if most plans do not.
- **One further run of the repeat reported a stall, and is not counted.** No request was pending. Replaying the seed showed that one client had drawn a think time of 205 s. That wait now ends with the load, and the same seed passed.
