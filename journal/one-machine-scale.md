# A 150 GB index and 40 compute nodes on one machine

## Problem

The largest verified index was 6 GiB. The machine has 125 GiB of memory and 79 GiB of free disk, and a
full-size run takes seven minutes, so limits were first sought with small runs. The final figures are in
[earlier-scaling-runs.md](earlier-scaling-runs.md#on-one-machine).

## Many extents, few bytes

A 150 GB index has 35,840 extents and 140 segments. The expected failures were the manifest's size, the
prepare's timeouts and a quadratic loop. None appeared (shared, loaded machine, one run each):

| Index | `upload.extent_page_count` | Extents | Publish |
|---|---|---|---|
| 512 MiB | 2 | 32,768 | 3.9 s |
| 2 GiB | 2 | 131,072 | 17.4 s |
| 2 GiB in 256 segments, under load, then SIGKILL of all nodes | 4 | 65,536 | 25 s |

## The first full-size run timed out

The builder wrote about 1 GB/s at first, then a constant 180 MB/s, and had not finished after 520 s. The
change coincided with the first write-back sweep, which was the first suspect. The likelier cause is the new
virtual machine: its host supplies each page of memory at the first touch. On the next machine, 32 processes
first filled 107 GiB of tmpfs, at about 90 MiB/s each where a `dd` on used memory writes 1.5 to 2 GB/s, and
deleted it. The builder then averaged 753 MB/s. Other code changed between the two runs, write-back included, so
this is not a controlled comparison.

The time per GB is still 1.4 times that at 16 GiB. Only the largest run exceeds the page cache: it writes
38 GB of segments to the disk and reads them back while the store writes 25 GB. Its cores also waited 198 s in
total for the host's, against 1 to 33 s in the other runs on that machine. The shares of these were not separated.

## Staging on tmpfs blocked evictors

With one unpaced builder on 32 cores, the read p99 rose from 0.6 to 7.3 ms. On tmpfs, `fallocate` takes its
memory page by page under the inode lock, and a grant is 16 MiB. It now runs in 128 KiB steps there.

| Read p99 in the write interval, ms | Before | After |
|---|---|---|
| `index-150gb.toml` at 1 GiB, idle machines | 7.3 | 3.9 |
| `index-incompressible.toml` at 2 and at 20 GiB, idle machines | 7.6 | 1.6 |
| `measure-staging loaded-append`, alternating; shared, loaded machine | 29, 34, 42 | 21, 7.4, 20 |

Each pair also differs by other commits.

## Forty nodes

No limit was reached. With 24 MiB indexes, the earlier credit controller published 146 MB/s at a worst
read p99 of 47 ms. With 128 MiB, pacing on compute and store nodes (c23b8a4) published 118 MB/s at 1.3 ms.
