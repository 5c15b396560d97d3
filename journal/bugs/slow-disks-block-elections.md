# Slow disks block attaches and elections

**Found by** an independent test by a model. On a machine with a load near 700, two of about 100 runs of `fault sweep` committed no first build in 120 s. Their logs were not kept, so their cause is inferred.

**Wrong guesses.** The first guess was a wait for the first grant of space, and the second was that the logging of the reservation delays heartbeats until the epoch ends. The code shows neither.
56 runs whose nodes were paused at random during the start, for up to 3.5 s at a time, all passed.

**Reproduction.** A preloaded library delayed `fdatasync` by about 400 ms or 1.5 s, or delayed threads at their socket and futex calls. All four runs failed with the same message while the delays lasted.
Six more runs ended the delays after 25 s. All of them passed within 39 s, so the stall ends with its cause.

**Causes.** Two timeouts do not grow when they expire.

- The store logged each repeat of an attach, and waited one second for that commit. With slower commits every repeat timed out, although the first one had been applied.
- A candidate and then each voter must save a vote within the election timeout. With slower writes, each election is replaced by the next.

**Fix.** The leader answers a repeat of an applied attach from its state, after a read barrier. The test is `slow_disk_blocks_attach`.

The election timer now pauses while a replica's new term is being written. A candidate then waits three times as long as that write took, in addition to its timeout.
Its timeout also doubles with each election that finds no leader, which covers voters that are slower than the candidate. Both end at 16 times the timeout, or about 10 s by default.
Doubling alone was rejected: with writes of 1.5 s it would lose three elections first. The test is `slow_disks_block_election`, and the simulator's bounds on progress are unchanged.
