# Earlier promise audits

These audits are of earlier commits. [The promise audit](promise-audit.md) has the latest one.

## Problem

The history checker covers the library's calls on small clusters. The documents also promise things
about the command line and the operator's procedures, and three of the checker's rules had been
relaxed by their author. A model that wrote none of the audited code checked both. The
[second](#second-audit) and [third](#third-audit) audits, each by another such model, added PostgreSQL.

## Method

Besides `fault run` and `fault sweep`, temporary scripts drove the command line and recorded each
command with its exit code and JSON. Four clients imported, replaced, dropped, aborted, interrupted
and killed builds of 1 to 1,500 pages. Two exported at "latest", at commit LSNs and one LSN before
them, and asked for build outcomes. Each export's SHA-1 had to match an input that the record permits
at its LSN. Retention was 2 s.

| Scenario | Faults and actions |
|---|---|
| Random | Under load: SIGKILL or SIGSTOP of one to three process groups, SIGKILL of all, old and empty disks. 3 to 5 store nodes, both modes, with and without TLS. |
| Rolling loss | Every disk is emptied or restored in turn, twice, each as soon as `cluster status` succeeds |
| Two copies | A commit with one node down, repair, and the loss of both original holders. Also an old or empty disk, a lagging node and a paused current one. |
| Migration | Under load: three nodes are added, and the initial three are drained, removed and deleted |
| Node loss | Under load: three of five nodes are deleted, with repair in between |
| Controls | A paused publish, a store restart, and then abort, resume, SIGINT, SIGSTOP, SIGKILL or shutdown |
| Full store | `bulk.quota` is reached; then one dead node plus one restart, and the override |
| Bad input | About 40 wrong files, pipes, numbers, LSNs, ids and paths; reads at every LSN after retention |

## Promises

| Promise | Check | Result |
|---|---|---|
| P1: committed pages equal what was written | Checker; all scenarios | Held |
| P2: an abort or crash leaves no pages or files | Checker; staging and extent directories after the scenarios | Held |
| P3: no eviction fails, is dropped or is unlogged | Checker only | Held |
| P4: only the documented refusals | Checker | Finding 2 |
| P5: faults never cost a right answer | Checker; random, rolling loss, two copies, node loss | Held |
| A build has one outcome, also after a lost reply or past `build_outcome_limit` | Checker; every status answer compared | Held |
| "Latest" is linearizable; all replicas agree at an LSN | Checker; exports; `verify --all-replicas` | Held |
| A replacement is atomic, and a failed one changes nothing | Exports at and before commit LSNs; controls | Held |
| History lasts for the retention period, and is then an error | New checker rule; bad input | Held; finding 3 |
| A replaced writer is fenced; provisional and local-only relations are invisible | Checker only | Held |
| The next disk may go once `cluster status` succeeds | Rolling loss, two copies, node loss | Finding 5 |
| Nodes can be added and retired while publishes continue | Migration, node loss | Finding 1 |
| A full store refuses bulk, and serves reads and drops | Full store | Held; finding 4 |
| Status names a missing peer, and the override restores service | Full store | Held |
| `abort` is final; `pause` survives a store restart | Controls; random | Held |
| One JSON object, the exit codes, an untouched file after a failed export | Every command | Held |
| Bad input changes nothing | Bad input | Held |

Not checked in this first audit: the scale target, publish time and its two guards, growth over many
nights, real power loss, and the systemd, certificate renewal and monitoring procedures. All data was
on tmpfs. The later audits cover PostgreSQL.

## Findings

None lost data or returned a wrong page.

1. **Imports hung after the last initial store node was retired**, in both migrations. Each publish
   created its clients from the configured `store_nodes`, although the heartbeat knew the current
   members. The documented step, editing the list, has no effect on a running node. Cloning the
   heartbeat's client for each publish passed under load, but the regression test still hung: an idle
   log appender had its own old map. All clones of a client now share the newest map, and a local
   `remove-node` updates the files. A newly attached
   process still starts from the old list; the operations page says so. Keeping the members in shared
   memory would remove that limit, and was only reasoned about.
2. **A publish read the TLS files again**, and aborted with `InvalidConfig` if it could not. The same
   change fixes it.
3. The protocol page promised that every live relation stays readable at its commit LSN. That holds
   for built ones only, and the page now says so.
4. `bulk.quota` was documented as a limit, but two builds of 27 MiB each fitted into 40 MiB: extents in
   flight are not counted. The page now says so.
5. **`cluster status` succeeded while a removed node was still one of four voters.** The next node loss
   left that database without a quorum. Status now reports such a voter. The window itself remains:
   a group stalls if it loses a second node between the promotion of a replacement and the removal
   of the dead voter. Recovery from that state was not tested.

The repeat on commit 3c131b7 passed 1,000 schedules, 103 sweep points and 19 of 20 scenario runs. The
other run was finding 5, whose fix changes only `cluster status`.

## The three relaxed rules

| Rule | Judgement | Change |
|---|---|---|
| Only builds must stay readable at their creation LSN | Right under R5. But `HistoryReclaimed` was accepted for any read at an LSN, so a store that kept no other history would have passed. | A new rule checks the retention period. |
| `BuildEnded` is permitted if the build aborted | The condition was always true, because a refused `finish` itself counts as an abort. A later commit would have been found, but not the refusal of a healthy build. | The logged abort reason must not be `StoreRefused`. |
| `InvalidConfig` is permitted after a staging fault | It hid finding 2. | Reverted. |

## Second audit

It ran shortly before commit f0a5657. Its write-up was lost, so this is a second-hand summary. 300
schedules, the sweep, 100 PostgreSQL kills, an SQL ledger under simulated power loss and a rolling
upgrade from d4af706 showed no lost data and no wrong answer.

| Finding | Outcome |
|---|---|
| A leader panicked when it read a truncated log file | Fixed in 2c8d4de |
| PostgreSQL's `DROP` blocked on a full store | Fixed in 4fdb547 |
| At a sustained 110 to 160 MiB/s of logged writes, a replica never catches up | Documented in f0a5657, not fixed |

## Third audit

It covered commit 64e8bf0, and was repeated on 2918ec0, which has the fixes of findings 6 and 7. It
concentrated on the changes since f0a5657: the return of leadership, read routing after a failover,
idle connections, the separate rate of deletion, and the pauses of bulk work. A review of that diff
found no bug. The runs overlapped on one 32-core machine, with load averages of up to about 840.

| Scenario | Clients and faults |
|---|---|
| SQL ledger | Six writers transfer between skewed accounts and record each commit. Three readers look up the last acknowledged row and check the sum. Other sessions create, reindex, cancel and drop indexes, and fill temporary tables. The staging quota is 128 MB, and the largest reindexed index 69 MB. At the end, and again after a crash of everything, the tables must equal the record and pass amcheck. |
| Command line | Three clients import, replace, abort, interrupt and drop, beside `fault load`. They export at "latest", at the commit LSN and one LSN before it. Both `latency_ratio` keys are 1.001 and both slacks zero, which keeps the rates low. |
| Throttled deletion | No faults. The same throttling of the compute node, a floor of 8 MiB/s and a quota of 400 MiB. Each cycle imports 256, 1, 6 and 256 MiB, aborts the last, and tries 500 MiB. |

The first two ran on 3 and on 5 store nodes, with SIGKILL, SIGSTOP or SIGTERM of the leader, SIGKILL or
SIGSTOP of any node, SIGKILL of all, and repeated pauses at about the time that leadership returns. The
command-line scenario ran on 5 nodes, with TLS, only in the repeat.

| Run | 64e8bf0 | 2918ec0 |
|---|---|---|
| 1,000 schedules | 999 passed; finding 6 | Passed |
| Sweep, 106 points | Passed | Passed |
| Mutations, 7 tests | Not run | All detected |
| `postgres/run-tests --kills 200 --seed 11` | Passed | Stopped at kill 96; finding 8. Passed with the corrected check. |
| SQL ledger | 333,217 commits, 689 builds, 170 faults; passed | 363,625 commits, 958 builds, 181 faults; passed |
| Command line | 521 imports, 1,377 exports, 51 faults; finding 7 | 957 imports, 2,569 exports, 152 faults; one false alarm |
| Throttled deletion | 6 cycles; passed | 9 cycles; passed |

The false alarm was the script's: it took an interrupted import for aborted, although the command had
reported an unknown outcome. `build status` said committed, and the pages matched.

| Promise | Result, with the worst time of both rounds |
|---|---|
| P1, P5: acknowledged commits and builds survive, and reads are current | Held. No SQL statement failed, except by its own `statement_timeout`. |
| P2: no pages or staged files remain | Held. The throttled deletion of an aborted 256 MiB build took up to 92 s, so files outlast the command. |
| P3, P4: no failed eviction, only documented refusals | Held. A build that needed the quota of a pending deletion got it within 5.3 s. |
| A small relation's deletion does not wait for a large one's | Held: 6 MiB were gone within 5.4 s, with 242 of 256 MiB left. Timed only in the repeat. |
| Throttled builds advance and can be aborted | Held. `build abort` took 0.3 s, and a cancel in SQL 0.11 s. |
| A session that idled for over 60 s survives a failover | Held in 195 trials with the leader down. Its first six queries took 0.32 s. |
| Leadership returns to the preferred node | Held, within 7.1 s of a healthy status |
| A node survives other nodes' faults, and the cluster becomes healthy | Findings 6 and 7 |

Neither store bug lost data or gave a wrong answer. Each has a test that fails without its fix.

6. **A leader aborted after it committed its own removal** (seed 193). A leader never proposes that
   entry, but this one inherited it. raft-rs keeps a removed node as the leader, and unwraps its missing
   progress at the next commit. The replica now steps down when it applies the entry.
7. **Repair kept copying reclaimed builds.** A round lists its builds once. With a retention of 5 s and
   few credits, they expired during the round, and every copy then failed slowly. A former leader did
   this for 80 s, until the next fault, and `cluster status` stayed unhealthy. A round now skips such builds.
8. **The kill run rejected a harmless error.** The service was killed, a `VACUUM` failed as it should,
   and two starting parallel workers logged PostgreSQL's "could not map dynamic shared memory
   segment". The check now permits that message, only between the node's stop and its next start.
   A model that did not write that change reviewed it.

Not checked: the scale target, publish time and its guards, growth over many nights, real power loss,
upgrades, operator procedures, and SQL under partitions, disk loss or power loss. The ledger used only
B-tree indexes. All data but that of the kill runs was on tmpfs.

## After congestion waits and paced reads

A model that wrote none of it audited commit 83d000f on eight VMs, and found no lost data, wrong answer or stalled build.

| Check | Result |
|---|---|
| 1,000 fault schedules and the crash sweep | No violation |
| Five power losses, an empty disk, three pauses and three partitions | No violation in 235,786 calls, the store disks or the staging directories |
| Imports and exports while query processes and store nodes are killed and paused | Identical bytes; every publish and deletion ended |
| Data of 3759f8d opened by this commit, and the reverse | Identical bytes |

It found one regression: a paced export could outlast the retention period and fail. Pacing of exports is now an option
([foreground-bound.md](foreground-bound.md#other-changes)). PostgreSQL was not covered.

A repetition of the 1,000 schedules after that change failed twice (seeds 447 and 517). A store node that was exiting after an
injected I/O error ended with SIGABRT. A core dump showed a TLS handshake inside AWS-LC's random generator, which aborts once the
library's exit handler has run. Nodes now exit without handlers. Short runs of those seeds aborted 5 times in 342 before that,
all of them on seed 447, which then passed 532 of 532.

## After the reuse of image files

Two models that wrote none of it audited on VMs, and found no lost data or wrong answer.

| Commit | Calls | Faults | Reused files |
|---|---|---|---|
| ec4eb59 | 1,197,518 | 25 power losses, an empty disk, 5 full disks, partitions, pauses and kills | 5,736 |
| 82b7699 | 323,468 | 17 power losses, while the load stopped and resumed | 1,162 |

The first reproduced two defects, which the second commit fixes. The unused part of a reused file was never freed, which kept a nearly full store
refusing writes. And a damaged header survived the reuse. These VMs make a rename durable with any fsync, so the order of the directory sync
was checked only by reading.

One of the next 1,000 schedules failed (seed 474): a lookup returned 6 blocks after an extension to 10 had taken effect. The extending
process had been killed 0.2 ms into its call. The history was not kept, but the design explains it: recovery logged a truncation, which other
nodes could observe. The checker is unchanged, and the node now completes such an extension. Size queries and truncations wait
for that, because a host that had read the old size would otherwise find the fork grown afterwards.

A model that did not write that change killed 1,254 processes, 976 of them at that point, without a violation. By reading, it found that
the new waits could outlast a full log or a paused process. Size queries now wait for only one attempt of recovery, which has no test.

That gave a wrong answer. With a full log, recovery could not repeat the record, so a size query returned 2 blocks while the store had 10
(`size_query_agrees_with_the_store_while_the_log_is_full`). The options were compared by reading, and only the last was built:

| Option | Result |
|---|---|
| Repeat the record in bulk capacity, as a drop does | Builds can fill that capacity too. |
| Set the size at once and append the record later | `flush_log` could return before the record exists. |
| Decide whether the killed process appended its record | Needs no capacity and no lock. |

The extender now stores its reserved log chunk in the catalog entry before it appends. After its death, the record is in the log if and only if
that chunk is at an unread position or has another owner. The first process that needs the size completes or discards the extension. Recovery does
so before it releases the dead process's fence hold, so truncation needs no wait of its own, and recovery no longer scans the catalog.

## After background deletion and deferred compaction

Models that wrote none of it audited on VMs, and found no lost data or wrong answer. They did not cover PostgreSQL.

| Commit | Calls | Faults |
|---|---|---|
| b96b564 | 389,630 | 15 power losses, 14 partitions, 1,075 killed clients; separately, 19,735 killed extenders |
| 0c7ba43 | 404,711 | 23 power losses, 9 partitions, pauses and kills; separately, full disks |
| a9287c3 | 408,293 | 20 power losses, 11 partitions, pauses and kills, while free space fell and rose |
| b560250 | 203,680 | 13 power losses, 10 partitions, pauses and kills; separately, 200 new schedules |

The first found that the rewritten test of killed extensions had lost the case of two unrecovered processes, which is back. The second found that a
writer of 5 pages/s kept 200 MiB of garbage on a store below `bulk.min_free_space`, so that a build aborted. A nearly full disk now defers nothing.

The third found that compacting that whole backlog filled all three disks, and delayed a publish by 41 s: no file was freed until all were copied.
One round now copies at most a sixteenth of the free space. It also saw `damaged_extents` count extents that a crash had torn before their
acknowledgement, or during their deletion.

In the fourth, the lowest free space of that scenario was 1,891 MiB instead of 4. But 28 databases together still filled one disk for some seconds, and with 40 a
publish took 5 s. The limit should be shared by a node's replicas.

## After the cheaper commit path

Again no audit found lost data or a wrong answer, and none covered PostgreSQL. Calls are those recorded across machines.

| Commit | Calls | Faults |
|---|---|---|
| f468a6a | 797,481 | 23 power losses, 21 partitions, pauses, and a rolling upgrade; separately, 300 new schedules |
| d963228 | 709,524 | 8 power losses, 5 partitions and pauses, under a staging quota of 14 MiB; separately, 200 new schedules |
| a34e55d | 326,812 | 19 power losses, 9 partitions and pauses; separately, 100 new schedules |

A node's compactions now share a quarter of its free space, and 28 databases kept 1,692 MiB or more of 2,000 free. Damage that recovery finds
counts in `damaged_extents` only once a committed manifest names the node as a holder. The audits found two problems with the shared limit:

| Version | Result | Change |
|---|---|---|
| One plan for all rounds, to save scans | It kept copying relations that were dropped meanwhile: 72 to 120 s to free the space, instead of 40 | Each round scans again. |
| A quarter of any free space | With 170 MiB free and seven busy databases, the disk filled in 3 of 10 runs, against 0 of 8 | Rounds of one file may share 256 MiB. |

After that change the disk filled in 1 of 11 runs, but the old commit also reached 2 MiB or less in 2 of 10. So neither the second regression nor its
fix is established. Reservations ignore the appends that arrive during a round.

## After the page cache, cold pages, overlapped mode and leases

The model that audited the library wrote the leases and the changes for overload and lost zones, and none of the rest. No run lost
data or returned a wrong page. None covered PostgreSQL or the read-only node, whose code was only read.

| Check | Version | Result |
|---|---|---|
| 120 schedules | The first with the page cache | Five failed: finding 1 |
| 1,440 schedules; 96 of 60 faults; 800 of 16 faults on ext4 | Three later ones | Passed |
| Five power losses of all four store machines under `fault load`, with a retention of 500 ms | The last of those | 60,588 calls and 778 rewritten extents; passed |
| A benchmark in each publish mode with a retention of 1 s, 3,000 requests per second and each kind of store fault | The same | Every page verified |
| A store of the last release gets zones, loses each in turn, moves to other nodes, and restarts four beside a dead one. It is under `fault load`, and an export of a replaced index stays blocked throughout. | Twice on an earlier one, and 2901178 | About 110,000 calls each, and an exact export; passed. Both databases answered within 0.7 s of each start. |
| 1,600 schedules and the sweep | 2901178 | One failed: finding 2 |
| 1,000 of those schedules and the sweep | With the fix of finding 2 | One failed: finding 3 |
| 1,000 of them, with both failed seeds, and the sweep | With the fix of finding 3 | Passed |

1. **A replaced writer's page cache kept pages of a build that never committed.** They were written after the flip, and the commit
   record was then fenced. A start now empties the directory before it admits processes; the check skips a node that was not restarted.
2. **A builder was told a wrong abort reason.** In overlapped mode, a replaced writer's early upload could be the first to learn that the epoch
   had ended, and reported `StoreRefused`. It now asks the store for the logged reason. A test fails without that.
3. **The checker rejected what F7 permits.** It found an extent of an overlapped build that was aborted before `finish`, and that awaited deletion.
   It now accepts such pages only in that build's own extent files, which must still disappear.

## The SQL path

The auditor wrote none of the WAL shipping, restore or standby code, but did write the fixes in [differential-test.md](differential-test.md).

A temporary program recorded every call of these clients, with its times and outcome, beside 8 pgbench clients: four synchronous writers, one each with
`synchronous_commit` `local` and `off`, one with two-phase commit, one that rolls back, readers and index queries on the primary and on each standby, and one that builds, rebuilds
and drops B-tree, GiST and SP-GiST indexes. Each write changes a table in the store and a local one. The record was then checked against the final database.

| Run | Calls | pgbench commits | Faults |
|---|--:|--:|---|
| One machine, 2 runs | 152,805 | 27,788 | 60 kills, pauses, empty store disks, cancels in an outage, restores, and restores beside a running or paused server |
| One machine with two standbys, 2 runs | 319,921 | 47,826 | 92 of the same, and kills, pauses and promotions of standbys |
| Separate machines | 64,218 | 36,769 | 2 power losses of the store and the server |
| Separate machines | 167,106 | 70,373 | The server's machine destroyed 8 times: while a build was writing, flushing, uploading, preparing, fencing and committing, after its publication, and after its commit record |
| Separate machines with two standbys, 2 runs | 178,983 | 61,538 | The primary and a standby cut off from the store for over a minute, with a promotion; 2 power losses of the store and all servers; the primary's machine destroyed, with a promotion |

| Promise | Check | Result |
|---|---|---|
| P6, P5, W2: an acknowledged commit or `PREPARE` survives | Every acknowledged row is present; pgbench's counts and balances agree | Held. The differential test found two losses. |
| W1: a waived wait loses only the newest commits | Both tables agree, and each session's surviving commits are a prefix | Held |
| A failed or rolled-back transaction stays invisible; sequence values are unique | Final rows | Held |
| Reads on the primary include every acknowledged commit, and never go back | Each read against the earlier writes | Held. A primary that is cut off may serve old reads, as documented. |
| P1: an acknowledged index exists and is right | Each query against the known answer; file numbers after each build; amcheck | Held |
| P2: a crashed build leaves nothing | The store's relations against the catalog | Held |
| P3, P4: only documented errors | Every error | Held: cancels, recovery conflicts, and the errors of a fenced server |
| W3: a restore takes under 30 s, and a rebuild follows | 8 destroyed machines; the table below | 5 to 13 s. Missed with `full_page_writes = off`. |
| W4: a standby shows only whole, durable commits, in order | Each read of a standby | Held; finding 1 |
| W5: a replaced primary acknowledges nothing, and cannot start | Its calls and its log | Held. Promotions on separate machines took 0.5 and 0.6 s. |
| A full store serves reads and drops | A script | Finding 2 |

The checker raised two false alarms. It took a promoted server for a standby, whose reads must be durable; that run is not counted. And one run began with the
pgbench history of the run before, whose row count explains the excess.

A restore of 9 GB of pgbench tables after random updates, into an emptied directory on a 4-core machine. The store had three 2-core machines, 2 to 3 ms away.

| Version | `full_page_writes` | WAL | First answer |
|---|---|--:|--:|
| Before the page cache, and before redo skipped what the store has | on | 954 MiB | 33.6 s |
| After | on | 957 to 1,023 MiB | 14.1, 18.7 and 23.8 s |
| After | off | 171 MiB | 75 s |
| After, with `maintenance_io_concurrency = 256` | off | 85 MiB | 47 s |

Without page images, redo reads a page for most records. It was bound by the CPU of the startup process, so a deeper prefetch did not help.

1. **A standby did not start after power loss.** It looked up the transaction of an intent that redo had not reached, on a page of the commit log that the
   power loss had discarded. Fixed.
2. The documents promised too much: `statement_timeout` does not end a commit's wait, and a drop on a full store must outweigh the waiting WAL too. They now say so.
3. A reader's certificate can read the WAL and the base copy. Standbys need that, so it is documented. A restore now holds a lease, and can outlast the retention period.
4. Read, not reproduced: a restore between a start's two attachments lets that start take one more epoch before it is refused. It writes nothing.

The tests that changed with the WAL in the store had become weaker in four ways: none checked W1 with a waived wait, a cancelled commit that creates a relation,
catching up across switched segments, or that recovery really waits for the store. Each now has a test.

## Read-only nodes and standbys

Three models that wrote none of the code audited on one machine. All earlier runs of the differential test had missed these faults:
it has no prepared statements on standbys, compares no error fields, and reaches the library only through PostgreSQL.

| Path | Version | Calls | Faults | Result |
|---|---|---|---|---|
| Library, with a host of its own | bd15750, and five of 15 seeds after the fixes | 11 million reads, 1.1 million writes, 420 promotions | 5,317 | Findings 1 to 4 |
| SQL | bd15750 | 843,579 | 297 of the store, 1,048 of the page cache, 74 promotions | Findings 5 to 9 |
| SQL | 3381405 | 536,128 | 251, 928 and 68 | The random runs passed. Directed cases gave 10 and 11. |

| # | Finding | Fix |
|---|---|---|
| 1 | A promotion wrote a replaced relation's pages into a build whose commit the host had not logged. | The replayer tracks the store's generation. For a relation that it created itself, the list of committed builds identifies a replacement. |
| 2 | A promotion ignored replayed creations and drops that the store lacked. | It repeats them. PostgreSQL's creations precede their WAL, so its adapter still takes a missing relation for dropped. |
| 3 | Two advances behind the replay dropped a relation with a reused number. | An advance skips a relation whose creation is ahead of it. |
| 4 | The overlay was full at 31%, because each of 256 partitions had its own free list. | One list. |
| 5 | The executor hook for `pg_promote` turned each error into a Rust panic and back. Constraint names and custom SQLSTATEs were lost on every server. | The exemption is a server patch. No Rust frame may enclose the executor. |
| 6 | An exempt `pg_promote` with a table lock blocked its own promotion. | The patch looks at the locks. |
| 7 | A prepared statement in an open transaction missed rows after `REINDEX CONCURRENTLY`, as on a stock standby. | Planning accepts invalidations, and a scan checks its index against its snapshot. A logged lock on the index was rejected: new queries would queue behind it for as long as one old query runs. |
| 8 | An imported snapshot ran a cached plan with a newer index. | An import resets the plans. |
| 9 | A standby could not start from the base copy of a promoted server with other tablespace locations. | It keeps its links. One for a tablespace that it has never seen still needs a mapping. |
| 10 | The first fix of 9 marked the wrong directory as checked. A standby on the same machine then overwrote the primary's local tablespace. | It records the target of its own link. |
| 11 | A cursor that a function fetched used a newer index, and a cached plan relied on a dropped unique index. | Both are planned again. |

The library's auditor relaxed its checker six times, mostly for further errors of a replaced writer. One concerns behaviour, now documented: that writer's own
lookups can show a commit that its successor then aborts. None of these audits covered power loss, partitions or full disks.

Not closed: on a standby, a plan can rely on a unique index whose concurrent drop, and a duplicate row, are both replayed between its validation and its snapshot.

The kill run also failed once, on a recovery conflict that a promoted server had logged as a standby. The check now accepts that message until the promotion; one of the auditors reviewed it.
