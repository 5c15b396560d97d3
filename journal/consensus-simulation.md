# Consensus under deterministic simulation

The two models of the quarantine import no product code, and a seed of `fault run` does not fix the interleaving. [The manual](../docs/internals/simulation.md) describes the result.

## The crate

| Question | Options | Choice |
|---|---|---|
| How a replica reaches the node | One `handle_event(event) -> Vec<Effect>`, or one method per event and a queue of effects | Methods. Many events have results, such as a refused proposal, and an enum would only repeat their signatures. The queue allocates nothing per event. |
| What it reads | Copy each input into the event, or a read-only trait | A trait. The state machine's position and the saved start times change on other threads, and only rare paths read them. |
| The election timeout | Patch `raft`, or overwrite its value | `raft` draws it from the thread's generator at each reset, and reads it only in a tick. The replica overwrites it before the first tick after a reset. Its hash maps have a fixed hasher. |
| How much of the node is simulated | All of `Groups`, or its decisions | Its decisions, as pure functions. `Groups` blocks on read barriers and files. The simulator repeats the order of the calls, so a bug in that order is not found. |
| Seeded bugs | The process-wide `PAGESTAGE_MUTATION`, or a method of the environment | A method, so that the threads of one test run different bugs. In a store node it is constant. |
| Assertions | Debug builds, or always | Always. They hold for any disk and any message, so a failure is a bug, and it stops the node. |

## Finding the seeded bugs

Seventeen bugs were seeded, fourteen of them from the two models. Each cell is the number of schedules with a violation of safety.

| Bug | Independent faults, of 3,000 | With a check of each vote, of 10,000 | With stalled timers and isolated peers, of 10,000 | With focused schedules, of 10,000 |
|---|---|---|---|---|
| `SkipQuarantine`, `IgnoreHistory`, `AnswerBeforeSync`, `KeepMatchIndex` | 159 to 1,246 | | | |
| `HearOnePeer`, `VoteForAnyLog` | 86, 32 | | | |
| `ReuseWitnessRecord` | 1 | 6 | 5 | |
| `AskOnlyOwnVoters` | 0 | 2 | 3 | |
| `VoteInReportedTerm` | 0 | 8 | 0 | 19 |
| `AdmitWithoutQuorum` | 0 | 0 | 2 | 63 |
| `AdmitInLeaderTerm` | 0 | 0 | 0 | 1 |

`RequireLearnerPosition` is a stall, and is found within 100 schedules. `AdmitAtCommitIndex`, `CampaignAheadOfMajority`, `IgnoreRemovedCandidate`, `TrustEmptyFormerVoter` and `KeepRecordUnderOtherLeader` were not found in 10,000 schedules. The last three were not tried with focused schedules.

More kinds of faults were a wrong guess: they diluted the others, and one bug disappeared. Two things helped. The checker reports a state from which a loss is possible, such as a released majority without a committed entry, instead of waiting for the loss.
And 30% of the schedules restore a node's backup directly after its vote or acknowledgement, and restart it within 20 ms.

The plan was to delete both models. Each has bugs that the simulator has not found, so both stay. The five bugs also stay in the crate, as the measure for a better search.

## What it found

No schedule lost an entry without an override of an old disk. It found [four stalls](bugs/stalls-from-the-simulator.md), which are fixed, and [a removed node that keeps leading](bugs/removed-node-keeps-leading.md).

The committed version then ran seeds 0 to 199,999: 600 simulated hours, 1.8 billion events, 11.4 million faults, 2.1 million damaged disks, 385,000 overrides and 1.8 million elections. One schedule [stalled](bugs/overlapping-overrides-stall.md), and one lost a group as described below.
Eight threads on a heavily loaded machine took 830 s. An earlier version took 11 ms of CPU time per schedule, and a sample of this one 16 ms, so a million need about four core-hours. That run has not been made. The profile is flat: no function has more than 6%.

Three other stalls were errors of the simulated operator, or limits of the design:

- A voter that has been absent since its database's creation is empty. One lost disk then makes an empty majority, which needs an override.
- An operator who removes two voters of a group and stops them has lost its quorum. The simulator removes one node.
- After overlapping overrides, a participant can discard a log whose commit index is beyond the fork, which leaves only the source's copy. If that disk is then lost again, no log remains, and only the files that were set aside have the data. Such schedules are counted as `lost_groups`.

## For even voter counts

These notes preceded [that work](even-voter-counts.md).
The checks count majorities of whatever voters a configuration has. Joint consensus needs both sets in `Configuration` and in `check_released_voters`. A log-only voter needs an exception from the equal states of `check_group`.
"A dead zone plus one crash" is one more step in `fail_permanently`, which has no operator. The forgotten-vote rules for five voters are where the search is weakest, so that work should start with the five bugs above.
