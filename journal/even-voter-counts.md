# Even voter counts

With three voters, [a dead node plus a crash](bugs/dead-node-and-crash.md) needs an operator. Two majorities of four or six voters share two nodes, so one of them may have forgotten, and a restarted voter needs only half of the voters to answer.
[The manual](../docs/internals/consensus.md#extra-voters) describes the result (R19 to R22).

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which answers suffice | A count for even groups, or a rule for any configuration | Answers that intersect each majority. With three voters that is today's rule, and it covers both sets of a joint configuration. |
| A forgotten vote | The candidate discards the votes of a replaced process, or the restarted voter skips a term | The term. Pre-vote already bounds a silent candidate's term, and `raft` cannot remove one vote. That term causes an election, so the rule waits `election_timeout` for an admission or for all answers. |
| A forgotten acknowledgement | Move the answerers to a later term, or discard it by start times | Start times. An isolated answerer may not change its term. Each message carries its sender's start time, because a thread can deliver an old acknowledgement after another thread has merged the table. |
| Moves | Single steps, or joint consensus | Joint consensus, also with three voters. After a single step, a commit of the new voters can miss every node that answers for the old ones. A log with an unapplied single step of an earlier release therefore gives no counted answer. |
| Storing a joint configuration | Another key in the log, or the existing lists | The existing lists, with repeated ids. One conversion serves the log, the tombstones and the messages. |
| Witnesses | Keep them for four voters, or not | Not. The next process could take part without its witness, which would give the outdated record to a third one. |
| Three zones with four nodes | Four voters, or three | Three. The loss of the zone with two of four voters would stop the group. |
| An empty disk | Wait for the whole placement, or for answers that intersect its majorities | The latter, for one empty voter. A new node of the placement can be dead too. The metadata group still waits for every node that does not vote. |

The weaker rule for an empty disk has a price. A removed voter that restarts with an empty disk, an old disk and two partitioned voters can together look like a dead zone plus one lost disk.
No rule that survives the second case can refuse the first, which has two disks without their data.

## Log-only voters

The plan was that the extra voters keep only the log's tail. That was designed and not built, so every voter is a full replica. It would save the apply and the logged pages, and no network traffic or log write. Cold pages become extents with three copies in either case.
It needs four more mechanisms:

- A log-only voter often has the newest log, so it must lead and then hand over. It cannot send a snapshot, so it may also have to hand over to another log-only voter with a longer tail.
- It must keep each entry until two full replicas have it, and its own empty snapshot must wait for that too. Otherwise one lost disk loses acknowledged writes.
- On four or six nodes, a lost full replica can move only to a log-only voter. That voter needs a snapshot while it keeps its log, or must leave the group and join again.
- An override can find the newest log on a voter without a state.

## Cost

`measure_replication` ran three times with each count, alternately, with all nodes in one process on 32 cores. The first round was disturbed by the host. Each cell has the three runs in order.

| Voters | Disk: commit, new file, ms | Disk: commit, reused file, ms | Disk: log, MiB/s | tmpfs: commit, reused file, ms | tmpfs: log, MiB/s |
|---|---|---|---|---|---|
| 3, before this change | 1.52, 1.35, 1.05 | 2.45, 1.72, 0.84 | 220, 263, 287 | 1.02, 0.47, 0.48 | 92, 364, 582 |
| 3 | 1.61, 0.86, 0.90 | 1.77, 0.84, 0.79 | 232, 318, 300 | 1.13, 0.45, 0.45 | 120, 576, 501 |
| 4 | 2.00, 1.28, 1.00 | 1.25, 1.03, 0.85 | 155, 248, 255 | 0.54, 0.53, 0.67 | 536, 581, 453 |
| 6 | 1.32, 1.41, 1.17 | 4.13, 1.35, 1.49 | 118, 174, 194 | 0.83, 0.60, 0.70 | 231, 409, 276 |

On the disk, the median commit is 22% to 42% slower with four voters, and 47% to 77% with six. The limit for a default was 20%, so extra voters are a setting. The ranges overlap, and separate machines were not measured.

## Finding the seeded bugs

Six bugs were seeded, and the existing faults and checks found none of them in 650 to 2,300 schedules each. Two changes helped:

- The checker reports half of the voters that are released without a committed entry, instead of a majority. With even counts, the loss itself takes a second old disk.
- The fault `HideAnswer` lets a leader or a candidate reach only some voters, and restores one of those after its answer.

| Bug | Violations with extra voters | With `--nodes 4 --hide-answers` |
|---|---|---|
| `SkipJointConfiguration` | 3 in 31 schedules | |
| `HearTooFewVoters` | 3 in 278 | |
| `CountReplacedProcess` | 2 in 3,888 | 5 in 1,206 |
| `IgnoreSilentCandidate` | 2 in 4,000 | 5 in 1,155 |

Two bugs were removed, and have unit tests instead. A witness among four voters was not found in 7,000 schedules. An answer without a saved start time was thought to lose an acknowledgement, but an answerer that restarts skips a term too.
That rule matters only for two processes with one node id, which the simulator lacks.

## What the simulator found

- A disk from before an override waited for a leader of the later history, which needed its vote. It now joins a history that has committed, if that includes its log or has a voter in each majority. This also ended the stall of a node that had missed an override.
- An empty disk waited for a dead node that the planner had just added to the placement, and for a removed node that `members` still listed.
- After an interrupted override during a move, a replica that was catching up named no missing peer, so it refused the next override. It now names the voters in other histories.
- A dead node plus a backup from a fork that was later abandoned still needs an override (one of 50,000 schedules). Returning to an earlier history without a leader could revive a lost one, so the stall remains. The last phase first left such backups out, which also hid them from the safety checks. It now restores them and permits an override, and a scripted schedule shows the stall.
- A delayed answer with an override forked a group that had had a leader since.
- A crash between the first two writes of a start stored the replayed index with the old configuration, and the next replay skipped a change of the members. Earlier releases have that bug. It showed only now, because `raft` refuses to leave a joint configuration that it has not entered.

The committed version then ran 116,055 schedules without a violation: 1.3 billion events, 6.3 million faults and 39,130 second failures. A million schedules have not been run. With real processes, `fault run --extra-voters --seeds 0..30` passed, with 135 second failures.

A disk that is lost between an override and the first commit of its history still needs another override. The test of the node that missed an override first emptied a disk as soon as the nodes were ready, and stalled in 4 of 12 concurrent runs. It now waits for that commit, and passed 36 of 36.
