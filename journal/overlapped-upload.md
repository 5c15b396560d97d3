# Overlapped upload

## Problem

Real index builds produce 1.5 to 44 MB/s, and then wait for a publish that could have run meanwhile. The first version (913922c)
uploaded everything 1/64 behind the end of the fork, refused truncation, and would send a randomly written index twice.

## Choice

| Question | Choice | Why |
|---|---|---|
| What has stopped changing | An extent whose hashes were constant for 100 ms, and for as long as they had been changing | The second rule keeps a stall of a random-insert build from looking like its end. A lag in blocks knows nothing of the host's buffer pool. |
| Cost of looking | Hashes are read only where a leaf's write counters moved, and the pause is 20 times the search | The write path is unchanged. |
| Pages still in the host's pool | An extent with more than 1/64 zero pages waits | A B-tree's inner pages are written late, and should not hold their extent back. |
| A few rewritten pages | Through the log after the prepare, up to 1/64 of an extent | Logged pages cost several times more, and stay in the store's page index. |
| Budget | Stop while the waste so far, plus the same share of the other uploads, exceeds a fifth of the fork | Waste shows late, so counting only past waste overshoots. |
| Truncation | A per-build lock excludes the publisher's reads, and the publisher then discards the changed extents | Blocks that are added again are zeros without a dirty mark. The model check finds the lost truncation if the discard is removed. |
| Full store | The pass is repeated later | It should not abort a build that has hours to run. |

## Measurements

One 8-core VM with three store nodes, spatial pages, 128 MiB of buffers, one run each. The builder wrote 100 to 220 MB/s.

| Pattern | Size | Publish time, s | Bytes sent per index byte |
|---|---|---|---|
| Append past the buffer pool | 4 GiB | 0.05 | 1.000 |
| Append through the buffer pool | 4 GiB | 0.71 | 1.000 |
| 0.05 random updates per added page | 1 GiB | 1.65 | 1.18 |
| 0.5 | 1 GiB | 1.26 | 1.00 |
| 0.5, with Zipf exponent 1 | 1 GiB | 1.54 | 1.22 |
| 5 | 1 GiB | 1.40 | 1.00 |
| Append half, then insert with one update per page | 1 GiB | 1.62 | 1.40 |
| Append, then rewrite every page | 1 GiB | 1.16 | 2.00 |

## The limit of 1.25 cannot hold for every pattern

The targets were a publish under 1 s for an appending build, and at most 1.25 times the bytes for any pattern. Take an appending
build, and one that does the same and then rewrites every page. They are identical until the last append. If the first has under
1 s left to send by then, the second has sent nearly everything, and must send it again. Only the host knows which one it runs, which is one
reason that the mode is chosen per build.
