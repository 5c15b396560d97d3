# The fixed cost of commits

## Problem

At half of its capacity, the nightly workload used 64 to 71% of 32 cores, and the read p99 doubled across that range
([foreground-bound.md](foreground-bound.md)). About five of those cores replicated 7,000 commits per second. At full load batching
amortizes that cost, so it lowers the capacity little, and leaves little slack at half of it.

A scheduler trace showed no single culprit. Each wake-up waited 65 to 114 us on average, mostly behind ordinary requests, and a commit
needs more than ten in sequence.

## Options

They were toggled every 1.3 s within one run, at 120,000 requests/s without builds, on the shared 32-core VM without steal time. A p99 is the
geometric mean over about 45 slots.

| Setting | Read p99, ms | Commit p99, ms | CPU, % |
|---|---|---|---|
| Unchanged | 2.27 | 4.87 | 63.3 |
| A: the producer of a Raft message sends it, after releasing the group's mutex | 2.14 | 4.47 | 61.6 |
| B: the commit index is broadcast only if no entry is in flight | 2.04 | 4.35 | 62.0 |
| C: followers apply every 5 ms | 2.13 | 4.47 | 62.3 |
| A, B and C | 1.98 | 4.16 | 60.4 |
| The same without any broadcast | 1.96 | 4.09 | 60.3 |
| That, and followers apply every 20 ms | 1.93 | 3.99 | 59.4 |

A, B and C were kept, with 10 ms, which was not measured itself. The cost is that a read from a follower can wait 10 ms longer. Without any
broadcast it would wait for a heartbeat.

A and B had been [rejected once](foreground-bound.md#a-cheaper-or-more-urgent-commit-path-does-not-help). With four compute nodes they had been
judged together with spaced appends, which cost more than they gain, and that A sent under the mutex.

Across machines, three alternating pairs at 1,500 commits/s were inconclusive: the leader's VM lost 3 to 26% of its CPU time. The one comparable pair
had a p50 of 8.0 ms before and 7.5 after, and a p99 of 27 and 37.

## Folios

The store nodes' I/O accounting showed 2.5 GB/s of writes while the disk wrote 0.4. A large write creates a folio of up to 2 MiB, a reused log
file keeps it, and ext4 visits all its blocks in each later write and sync. Those functions took about 0.3 cores. With writes of at most
128 KiB they left the top of the profile. The effect on latency was not measured alone.

## Tried and not kept

These were single runs while the host took 17 to 29% of the CPU time, so only the ratio of user to system time means anything.

| Build | User time / system time | Why not |
|---|---|---|
| Unchanged | 0.79 | |
| Fat LTO, one code generation unit | 0.78 | No gain, and four minutes to build |
| The same with its code in huge pages | 0.69 | It depends on how the executable was copied. |

## Not tried

- Acknowledging an append from the apply thread, and submitting records from the `log-waker` thread. Each would save one wake-up.
- One catalog version per batch of a follower.
