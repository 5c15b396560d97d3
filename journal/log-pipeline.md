# Commits beside a load

## Problem

A database has one log. During a parallel `COPY`, a commit took 13 times its idle time, and the load ran at 74% of stock's rate. The targets were 3 times and 85%.
An earlier profile showed each replica's apply thread decoding every image, and the log writer waiting for its compression threads.

## Each change

`postgres/run-bench --operations parallel-load --places 5000000`, with a temporary switch for each change, in one build. The server and three store nodes shared one disk of an idle
32-core machine. Cells are medians of three alternating runs, with the range of the rate. An idle commit took 1.6 to 2.2 ms.
The last six columns are mean times of a batch, weighted by its pages. "Store" lasts from the send to the acknowledgement. It includes "Leader", which starts when the leader's connection thread has read the
batch, and which includes the last two.

| Changes | `COPY`, MB/s | Commit p50, ms | p99 | Queue, ms | Compression | Store | Leader | Decoding | Log write |
|---|---|---|---|---|---|---|---|---|---|
| Stock | 321 (300 to 337) | 2.5 | 18 | | | | | | |
| None | 239 (238 to 247) | 24.0 | 45 | 5.5 | 1.1 | 8.7 | 7.4 | in the apply | 1.8 |
| A: only the leader decodes, on eight threads (W20) | 245 (244 to 246) | 24.0 | 40 | 4.7 | 1.1 | 8.5 | 5.7 | 1.1 | 1.9 |
| A, and B: compression in a pipeline (W21) | 255 (220 to 259) | 23.6 | 39 | 0.8 | 1.4 | 13.5 | 5.6 | 1.0 | 1.8 |
| A, B, and C: an evictor wakes the WAL writer | 278 (258 to 280) | 25.3 | 40 | 0.8 | 1.5 | 17.1 | 6.3 | 1.2 | 2.1 |
| A, B, and D: records older than two latencies plus 4 ms block evictors (W22) | 182 (175 to 196) | 14.7 | 32 | 0.5 | 1.0 | 7.2 | 3.5 | 0.6 | 1.2 |
| A, B, C and D | 177 (170 to 183) | 11.4 | 31 | 0.4 | 1.0 | 7.5 | 3.5 | 0.6 | 1.2 |
| The same with 1 ms | 155 (147 to 167) | 9.0 | 29 | 0.3 | 1.0 | 6.1 | 3.2 | 0.5 | 1.2 |

A shortened the leader's apply from 1.3 to 0.5 ms. The gains of A and B in the rate are within the noise. A, B and C are the default. D is `pagestage.pace_bulk_writes`, because it costs the load a third of its rate
and still misses the target. Random updates went from 8,705 to 9,024 per second with all four, against 33,473 for stock.

## Wrong guesses

- That the writer's compression and the apply thread limited the log. B only moved the queue: 5 ms left shared memory, and appeared between the send and the leader's read of the batch.
  That gap is now the largest share, at 11 of 25 ms. The leader's connection thread reads a batch, waits for its decoding, proposes it and sends it to the followers, all in sequence, and A added to that.
  **The next step is to decode and propose on other threads.** It was not built.
- That a bound on time instead of bytes would cost the load nothing. It makes batches small, and that thread then probably limits the rate sooner. Two earlier windows failed likewise: an adaptive one made
  loads 1.6 to 2.4 times slower, and one of 4 MB gave commits at 9 times their idle time with 70% of stock's rate.
- That C would shorten commits by itself. It does so only with D, and raises the rate instead.

WAL does not overtake pages. A page gets its LSN when it enters shared memory, and reads depend on that LSN. A commit also follows the load's own WAL, which is over half of the compressed bytes.
And the backlog is now in the socket, where no order in the writer can pass it.

## Write amplification

One run on a loaded machine, with a retention of 10 s and no data checksums. The table had 437 MB of rows with random numbers, points and MD5 strings. The totals are the kernel's counts for the store's processes,
and the Raft logs and extents are the store's metrics. Image files are taken as equal to the Raft logs, and the pages' share comes from the `VACUUM`.

| Bytes per byte of the table, three replicas | `COPY` | First `VACUUM` |
|---|---|---|
| WAL in the Raft logs | 1.3 | 0 |
| WAL in image files | 1.3 | 0 |
| Pages in the Raft logs | 1.0 | 1.0 |
| Pages in image files | 1.0 | 1.0 |
| Cold pages as extents | 1.1 | 1.1 |
| Total, with partial blocks and checkpoints | 6.2 | 3.3 |

A random update cost 108 kB there: 26 in the Raft logs, about as much in image files, and 39 in extents. The previous release needed 7.8 for the load; the [layout codec](layout-codec.md) came in between.

No remedy was built. Writing an image once per replica would leave 3.8, and needs image files that are parts of the Raft log. Sending loads as extents would leave 4.1, because their WAL remains.
