# Promise audit

## Problem

The history checker covers the library's calls on small clusters. The documents also promise things
about the command line and the operator's procedures, and three of the checker's rules had been
relaxed by their author. A model that wrote none of the audited code checked both.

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

Not checked: the scale target, publish time and its two guards, growth over many nights, real power
loss, the systemd, certificate renewal and monitoring procedures, and PostgreSQL. All data was on
tmpfs.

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
