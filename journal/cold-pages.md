# Cold pages as extents

## Problem

A table took the logged path, and so stayed on its three log replicas. With the page index of one 820 GB database, a
node restarted in 18 to 25 s, peaked at 3.9 GB of memory and rewrote 1.8 GB per checkpoint. Extents have none of these limits.

## Structure

These options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Whose extents are they? | The relation's. Its one manifest would have 262,144 entries per TiB, each change would audit all of them, and holders could no longer treat "committed" as final. | Each rewrite is a build of epoch 0 with at most 1,024 extents. Upload, repair, zones, balancing, scrubbing and the extent format are unchanged. The only new rule is that a manifest can shrink. |
| At which LSN? | The newest. A range would need one extent per rewrite of the retention period, and a later step to expire each. | The horizon, or the relation's last change if that is earlier. No permitted read precedes it, so the old extent is garbage at once, and "cold" needs no setting. The price is that a long retention or lease delays it. |
| How many relations per rewrite? | Several. A drop would punch holes in shared files. | One. A drop deletes files. |
| Who writes them? | The compute node, which would read its own table back. | The leader. It copies each compressed image into a frame without recompressing it. |
| How many copies? | Two, as for a build. That was built first: one full node of three then made a rewrite replace three copies with two. | As many as the log has reachable replicas. |

Two cases needed more than that:

- **The commit LSN of a build stays readable.** A range therefore keeps up to two extents. The images of a fenced build
  are rewritten at that LSN first, or they would stay in memory for the life of the index.
- **Pruning kept only the deepest truncation.** A deep truncation, a rewrite and then a shallow truncation would have
  brought pages back. The deepest one between any two extents' LSNs now stays, including that of the open rewrite. That is
  why a rewrite has a logged begin, which fails if the horizon has moved.

Six seeded bugs in these rules were tried. The model test found three and one made the tests hang. It missed the two about
truncations, which only a directed test found, so it has a second generator now that finds both.

## Write amplification

A range is due when a fraction of its blocks have a cold image. This is a simulation of the rules, not of the store: 256 ranges,
1.5 million writes, and a retention of 4,096 writes. A cell has the rewritten pages per logged page, and the mean share of
blocks that have a cold image in memory.

| Fraction | Uniform | Zipf 0.99, scattered | Zipf 0.99, clustered |
|---|---|---|---|
| Any cold page | 317; 0% | 185; 0% | 126; 0% |
| 1/16 | 14.4; 3% | 5.4; 3% | 4.7; 3% |
| **1/8** | 7.1; 6% | 2.3; 7% | 2.6; 6% |
| 1/4 | 3.2; 13% | 0.9; 14% | 1.2; 13% |
| 1/2 | 1.3; 28% | 0.3; 29% | 0.5; 27% |

At 17 bytes per entry, an eighth leaves about 140 MB of index per TB, and at most 270 MB. A quarter would halve the writes and double
that, on nodes that have several replicas. The other two thresholds, which keep rewrites from being small, are not tuned.

## A table of 1 TiB

Three 4-core virtual machines and one writer, with TLS and default settings. Each page had 8 random bytes, so the writer
reached 875 MB/s of pages, and the five minutes of retention alone held 32 million images.

| | First version | Now |
|---|---|---|
| Rewrite rate, pages | About 0.5 GB/s; it fell behind | Up to 1.7 GB/s; it kept up |
| Peak memory | 2.9 GiB and rising when the run was ended, after 22 minutes | 1.3 to 1.5 GiB |

The changes were measured together, on other machines of the same kind:

- A checkpoint was encoded in memory first. Memory alternated between 1.7 and 2.8 GiB with a checkpoint of 1.1 GiB. It is streamed now.
- Four workers and one scan of the index per rewrite became 16 workers and one scan per eight rewrites.
- glibc kept the freed index. A follower of a 48 GiB load settled at 139 MiB without `malloc_trim`, and at 69 MiB with it (one run each).

The wrong guess was that trimming would return all of it. The nodes settled at 893 to 955 MiB, and at 363 MiB after a restart. The probable
cause is that the holders' length tables, of 1 KiB each, fill the holes that index leaves of about that size leave behind.

Not done: allocating those tables per build, and skipping leaves of only recent images in the scans. A scan
may use 5% of a core, and rewriting and pruning each paused for up to a minute.

## Scans

[The store's manual](../docs/reference/limits.md#store) has the rates. They are 51% to 60% of the sum of the capped disks; the cause of the
gap was not investigated.

## What remains of the logged path

All of it. Recent and frequently changed pages still need the index, image files, compaction and scrubbing. Only the separate
listing of a build's extents was removed.
