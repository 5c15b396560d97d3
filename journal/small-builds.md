# Where a 1 MiB build spends its time

## Problem

A 1 MiB index must be no slower staged than logged. It took 14.3, 14.2, 13.8, 16.1 ms against 13.8, 12.9,
12.6, 13.1 ms. The guess was fsync, but the times on tmpfs were almost the same as on the disk: 11.0 against
11.2 ms in one later pair of runs.

## Trace

System call tracepoints of one build, on tmpfs on a shared, loaded machine:

| Step | ms | Also in logged mode |
|---|---|---|
| A new process fills 128 frames of the pool | 2.0 | yes |
| Allocation of the segment, flush to it, first read from it | 0.9, 0.45, 0.5 | no |
| First batch, 256 KiB: from its send to its acknowledgement | 3.2 | yes |
| Meanwhile, the log writer copies and encodes the second batch, 768 KiB | 2.0 | yes |
| Second batch: from its send to its acknowledgement | 3.2 | yes |
| Report to the builder and the coordinator | 1.2 | partly |
| Lookup and read from another client | 0.8 | yes |

A batch is copied and checksummed by about ten threads in turn, and with two batches they barely overlap.

## Options

Publish time in ms on that machine, as the 10th percentile of 80 builds; lists are separate runs.

| Option | Publish |
|---|---|
| Batches of up to 1 MiB | 7.3 to 13.0 in seven runs |
| The same, and the allocator returns no memory | 6.1, 10.4, 8.3, 8.7 |
| Upload as one extent; as four | 18.6; 19 |
| Batches of 256 KiB | 12.2, 11.9, 6.1 |
| Batches of 128 KiB | 7.0, 11.3, 6.8 |
| Batches of 64 KiB | 11.6, 10.0, 6.1 |

The allocator's first run looked like a halving, and was noise. These runs rule out extents and little else, so
the choice followed the trace: batches start at 128 KiB, and grow to an eighth of the unacknowledged bytes,
up to 1 MiB as before. Total time on an idle machine with a disk, in alternating runs of `measure-staging tiny-index`:

| | Staged | Logged |
|---|---|---|
| 1 MiB batches | 13.6, 12.6, 11.8 | 10.8, 12.2, 10.7 |
| Growing batches | 12.2, 11.8, 11.2 | 11.5, 11.7, 11.3 |

The gain is 0.8 ms, much less than the trace suggested and within the range of the old runs. Logged mode gained
nothing. Staging is between 1% faster and 6% slower, so the target is not reliably met.

Both modes send the same bytes, and staging adds a copy to a file and back. Two ways to remove the rest were
reasoned about and not built. Sending pages during the flush would hide about 0.5 ms, and change the finish
protocol. Compressing build pages in the log with lz4 would cost about as much time as it saves.
