# Resource growth over ten cycles

Ten cycles of rebuild and replace must leave disk use, memory and descriptors flat. All three rose. Figures
are sums over three store nodes, two compute nodes and 130 query and churn processes, at 10,000 requests/s,
on tmpfs on a shared, loaded machine, one run each unless stated.

With the tables of `nightly.toml` and four 32 MiB indexes:

| After cycle | 0 | 1 | 3 | 5 | 7 | 9 |
|---|---|---|---|---|---|---|
| Query descriptors | 13,955 | 21,964 | 32,258 | 34,298 | 34,353 | 34,407 |
| Store disk, MB | 2,452 | 2,621 | 2,912 | 3,210 | 3,522 | 3,828 |
| Store memory, MB | 902 | 1,486 | 1,521 | 1,542 | 1,548 | 1,567 |
| Service memory, MB | 48 | 137 | 202 | 222 | 237 | 238 |

## Descriptors

The first guess, stale handles of ended builds, was wrong. Each process was filling its cache of 256 handles
with the 1,000 live local-only tables, and the count stops at that limit. With four such tables the same
code stays at 1,950. Stale handles were closed, but only when the process next opened a segment, so one
that went on with permanent relations kept them until the next build. Every page operation now checks, at
the cost of one load. An idle process still keeps its handles, of files that are truncated to zero.

## Store disk

Sampling one node's directories showed extents back at 84 MiB after a cycle and the Raft log at 219 MiB.
Only image files grew, by the foreground's 5 MB/s. A file is compacted when it is half garbage, and writes
kept adding live pages to 49,000 mostly unwritten tables, so 100 s were too short to reach the limit of twice
the live size. With 1,000 small tables and 2 MiB files, image files stay between 61 and 109 MiB. The store
did not change.

## Memory

glibc raises its mmap and trim thresholds to the size of the largest freed buffer, and then retains such
buffers in up to 256 arenas on this machine. Each publish runs on new threads, which take other arenas.
Fixing both thresholds through the environment confirmed it (small tables, four 64 MiB indexes). The times
are three alternating runs on a 1 GiB relation, with the setting on all nodes.

| Thresholds | Service memory, cycles 0, 2, 9 | Store memory | Streamed publish, s | `relation verify`, s |
|---|---|---|---|---|
| Dynamic | 36, 310, 359 MB | 394, 608, 500 MB | 0.66, 0.50, 0.41 | 0.40, 0.24, 0.28 |
| 1 MiB | 45, 50, 53 MB | 359, 456, 446 MB | 0.76, 0.48, 0.40 | 2.02, 0.80, 0.72 |
| 4 MiB | not run | not run | 0.53, 0.49, 0.48 | 0.32, 0.27, 0.32 |

The first version of the fix set 1 MiB on every node. That makes scans three times slower, because a store
node allocates 2 MiB for a range read. So only the compute service sets it. The store's memory steps up at
the first parallel scan and then stays level. Another allocator was only reasoned about: jemalloc adds `make`
to the build, and either it or mimalloc would need the latency measurements repeated.

The cost for a fenced publish is unknown: under a load average above 100, 256 MiB took 3.2, 4.2 and 1.6 s
without the setting and 7.7, 3.0 and 2.3 s with it.

## The check

Growth towards a limit looks like a leak, and a full handle cache hides one. `ten-cycles.toml` therefore
uses tables and files that reach their limits in two cycles. `run.max_growth` compares the mean of cycles 6
to 9 with that of 2 to 5. At 10% it finds a leak of about 2.5% per cycle, and misses a smaller one. It would
have narrowly missed the service's growth (8%), most of which happens in the first three cycles.

## Query processes

Their memory rose from 126 to 146 MB over ten cycles. It is not a leak. With 16 MiB indexes at 5,000 requests/s:

| MB after cycle | 0 | 3 | 7 | 15 | 22 | 29 |
|---|---|---|---|---|---|---|
| Range reads of 8 pages | 120 | 124 | 128 | 132 | 135 | 136 |
| `foreground.range_pages=1` | 106.0 | 106.2 | 106.4 | 106.4 | | |

So builds contribute nothing. A connection's receive buffer, the read buffer and the heap each keep the size of
the largest response so far. Range reads are 2% of the requests, and few reach a process's second or third
store node, so 130 processes approach that limit slowly. Nothing was changed.

## At the nightly size

Four 1.5 GiB indexes per cycle, as in `nightly.toml`, without pacing and with pages that compress by about ten
so that the store fits on tmpfs, verified 8,655,366 pages. Disk use and memory stayed within the limit, but **the
run failed its check**: the two services' descriptors were 42, 42, 42, 42, 46, 49, 49, 49, 49, 50.

An idle service had three connections, all to one store node. A client connects to another node when the first is
slow, and keeps that connection, which would limit the count to 54. That fits a rise in steps on a machine whose
load average exceeded 100, but the added descriptors were not listed. Forty cycles with 128 MiB indexes stayed
at 44 or 45 from the fifth on. The check is unchanged.

Later runs used four 1 GiB indexes of the usual content, with default pacing, on disk. Between publishes a service
had two or three connections per store node, and the descriptors of both settled at 50 by the fourth cycle. But
the store's memory failed the check twice:

| Memory of three store nodes, MB, after cycle | 0 | 2 | 4 | 6 | 9 | Check |
|---|---|---|---|---|---|---|
| Extent buffers kept for 60 s | 375 | 724 | 748 | 926 | 962 | failed |
| Kept for 4 s | 121 | 322 | 383 | 497 | 522 | failed |
| Also one glibc arena per core instead of eight, set through the environment | 109 | 222 | 240 | 252 | 261 | passed |

Each publish starts about a hundred connection threads, which slowly visit all 256 arenas. A store node now sets
that limit itself.

The next run failed on the store's descriptors, which rose steadily from 527 to 666, while those of 128 query
processes rose by 119. The inferred cause: each stall makes a few more processes hedge a read to the third node, and
they kept that connection. A process now closes a connection after a minute without a request. The count then
moved between 525 and 651 without a trend, and the run passed. Connecting to every replica in advance was rejected by
reasoning: a client has no thread that would complete the handshakes.

## Disk use during reclamation

One run of `ten-cycles` failed with a growth from 1,641 to 1,932 MB. Its publishes had become faster, from 8-16 s to 3-6 s, so later samples fell
inside the background reclamation of the replaced indexes. In the next run, which passed with samples of 1,546 to 2,082 MB, the extents returned to 1,001 MiB
whenever reclamation ended. Such noise could also hide a leak. The post-commit interval is now 15 s instead of 6 s, and the limit is unchanged.
The samples of the following run were 1,580 to 1,630 MB.
