# Extent storage and upload

## Problem

With three store nodes on one disk, the publish rate is the disk's write rate times the compression
ratio, divided by three. Each copy must be written once, be durable when acknowledged, and serve a
page with one read.

## How to write

A C probe wrote 1.5 GiB to new files, with an `fdatasync` every 4 MiB. Another thread timed 8 KiB
appends with `fdatasync`; alone, their p50 was 0.54 ms and their p99 1.33 ms. Shared, loaded machine:
32-core VM, ext4 on a virtio disk. Each figure is one run.

| Writers | Write size | Mode | Buffer pages | GB/s | p99 of the appends, ms |
|---|---|---|---|---|---|
| 12 | 4 MiB | buffered | 4 KiB | 1.48 | 16 |
| 12 | 4 MiB | direct | 4 KiB | 1.63 | 47 |
| 12 | 4 MiB | direct | 2 MiB | 3.44 | 20 |
| 3 | 4 MiB | direct | 4 KiB | 1.68, 1.45, 1.58 | 17, 14, 15 |
| 3 | 4 MiB | direct | 2 MiB | 4.96, 3.28, 3.50 | 7.8, 9.1, 10 |
| 3 | 4 MiB | direct, preallocated | 2 MiB | 2.95, 2.70 | 16, 8.4 |
| 3 | 1 MiB | direct | 2 MiB | 2.49, 2.34 | 7.0, 7.1 |
| 1 | 1 MiB | direct | 2 MiB | 2.43, 2.45 | 2.0, 2.6 |
| 3 | 256 KiB | direct | 2 MiB | 1.54, 1.65, 1.78 | 2.8, 2.9, 2.9 |
| 1 | 256 KiB | direct | 4 KiB | 0.84 | 1.6 |
| 3 | 64 KiB | direct | 4 KiB | 0.72 | 1.7 |

- Huge pages in the source buffer double the rate. The probable cause is that the disk takes 254
  segments per request, so a buffer of small pages is split into requests of under 1 MiB.
- The guess that preallocation would help was wrong.
- Foreground latency follows the bytes queued at the disk, not the rate.

So an idle node writes each extent with one direct write from a huge-page buffer. A node with
foreground load writes evenly spaced chunks of at most 1 MiB.

## Layout

These options were only reasoned about.

| Option | Verdict |
|---|---|
| One file per extent | 36,000 files and directory syncs per 150 GB. |
| Files shared by builds | Reclamation needs compaction, which writes bytes twice. |
| Several writers per file | A crash leaves torn extents anywhere, so recovery must verify everything. |
| Append-only files per build, one writer each | Chosen. Only a file's last extent can be torn, the files need no separate index, and reclamation is deletion. |

## Upload

Sixteen workers each take one extent through read, compression and all three copies. A pipeline of
stages with queues was not built: it needs the same buffers, plus hand-offs. [Other ways to replicate](replication-scheme.md)
came later; the figures below are for fan-out.

Upload from memory to three bulk stores in one process, without a log, on the same loaded machine
(load average 13), three runs:

| Content | Size | Pages, GB/s | Disk, GB/s |
|---|---|---|---|
| spatial | 2,800 MiB | 1.57, 0.95, 1.01 | 2.38, 1.44, 1.53 |
| vector | 1,800 MiB | 1.08, 1.09, 1.39 | 2.58, 2.62, 3.34 |
| incompressible | 1,500 MiB | 0.96, 0.91, 1.15 | 2.89, 2.75, 3.46 |

In a profile of a 64 MiB upload to new nodes, a quarter of the samples were the kernel zeroing fresh
huge pages. Idle buffers are therefore kept for a minute.
