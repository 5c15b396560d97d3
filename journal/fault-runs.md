# The history checker, and what fault runs found

## Problem

The directed tests each force one interleaving that somebody thought of. P1 to P5 must also hold
under overlapping faults, and a check that reuses the system's hashes or state machine would share
its bugs.

## Design

| Option | Result |
|---|---|
| A general linearizability search | Only reasoned about. Its cost grows exponentially with unknown outcomes, and every kill adds some. |
| Compare the final state with a model | Only reasoned about. A replacement hides a lost write within a second, and stale reads leave no trace. |
| One writer per page, and LSN bounds per write | Chosen. Sorting a register's reads by LSN and giving each the earliest write that explains it needs no backtracking. |

The price is that two processes never race on one page or one fork size. The failure cases and the
model checkers cover that. A late writer still races with `finish`, on a fork of its own.

Faults are aimed by holding a build at a fault point. The fence and commit phases are so short that
randomly timed faults would rarely land there (reasoned, not measured).

## Bugs

Seed numbers refer to the schedule generator of that moment; adding a fault kind renumbers them.

| Found in | Symptom | Cause | Fix |
|---|---|---|---|
| 1 of 128 schedules | The store reported 4 blocks after an acknowledged extension to 2 | A process was killed between its `ExtendFork` record and the size change | An owner-recording lock spans both. The next extender, or recovery, logs a truncation. |
| The sweep, and 1 of 272 | `finish` returned `FlushFailed` although the node had stopped | The flush callback's error was converted to text | `finish` returns `NodeStopped`. |
| 1 of 272 | A healthy build was refused with a digest mismatch | Inferred from the faults: an extent lost with its disk was uploaded again while a paused evictor held one of its pages | A code review found and fixed that case at the same time. It has not recurred. |
| 1 of 700 | A replica with an empty disk stayed empty for 60 s | A short partition dropped the snapshot. The sender only read from then on, so it waited for the whole install timeout. | The sender writes a probe every second. |
| 3 of 1,000 | A store node never started again; twice that stalled the cluster | A flipped bit in the version field of `metadata` read as a newer format | `identity` decides the directory's version, so another one in `metadata` is corruption. |
| 1 of 500, with a 30 s timeout | Extents kept two copies for over 30 s after a partition | Inferred from logs and code: a lost `CopyExtent` request blocks all of a leader's repair for 30 to 40 s | The request times out after 3 s and is repeated. |

Only the first gave a wrong answer.

## Where the checker was wrong

- It required every live relation to be readable at its creation LSN after the retention period, and
  failed 21 of the first 32 runs. R5 promises that for a build's commit LSN, so the rule now covers
  builds only.
- It rejected `BuildEnded` from the `finish` of a replaced writer. The answer is true, and the checker
  still requires that build to be aborted.
- It rejected the `InvalidConfig` of a publisher that had no descriptor for its TLS files. The build
  aborts cleanly and the message names the cause, so it is permitted after an injected fault. The
  variant is still misleading.

[earlier-promise-audits.md](earlier-promise-audits.md) reviews these three changes. It keeps the first, narrows the
second and reverts the third.

## Wrong guess

Waking a paused writer after its successor had committed a build did not expose the missing epoch
check, in eight attempts. The probable reason is that its next read or `BeginBuild` record is refused
for another reason, which stops the node. The schedule now holds the successor's log and the old
writer's heartbeat, and sends one plain extension.

## A paused node that still answered

A test that pauses a voter and expects the group to stall once got an answer. `pause_node` returned when SIGSTOP was
sent, but the other threads run until one of them has taken the signal. With 80 copies on 12 cores, 5 of 240 runs
failed. The function now waits until every thread has stopped, and none of 480 failed. The test is unchanged.

## Schedules that passed with known bugs

No schedule failed a read during a recovery, and the second process of `replaced_node_returns` had an address to which no peer sent, so it never voted. The schedules now have
`transient_read_errors` and `recovery_read_errors`, and a proxy moves the node's address to the replacement and back. The mutations `TruncateAfterReadError` and `AcceptReplacedProcess` undo
the two fixes, and the checker finds the lost commits of each.
