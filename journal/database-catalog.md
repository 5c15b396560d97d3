# A replica's catalog and logged pages

## Problem

Each replica of a database applies Raft entries on one thread while many threads read pages at
arbitrary LSNs. It must also checkpoint, so that the Raft log can be compacted, copy itself to a
peer, and reclaim old versions. The foreground bound allows 0.5 ms of added p99 latency, so none of
the background jobs may stop reads or commands. A fenced build of 150 GB puts 20 million images
through this path, and its commit must not take time proportional to that.

## Options

Only the last was built. The others were rejected by reasoning and have no measurements.

| Option | Assessment |
|---|---|
| Serve images from the Raft log | Saves one write per image. One live page pins a log file that all groups share, so reclamation means rewriting the log. |
| An LSM tree (`fjall`) keyed by page and LSN | The index need not fit in memory. It rewrites 8 KiB values or needs its own blob collection, stalls writers under load, and adds a second recovery protocol next to Raft's. |
| `BTreeMap`s under a reader-writer lock | The fastest single operation. A checkpoint or snapshot must hold the lock for a full scan, or be fuzzy and need idempotent replay. A write that fails with ENOSPC halfway through a batch needs an undo path. |
| Persistent trees (`imbl`) published through `arc-swap`, and append-only image files | Each command copies one path per tree. In return a checkpoint, a snapshot, a read and a garbage scan each work on an immutable value, and a failed command is a discarded copy. |

## Measurements

`cargo run --release -p pagestage-store --example measure_replica -- DIRECTORY`, three runs on a
shared, loaded machine (32 cores, ext4). One relation of 262,144 logged pages (2 GiB), in the page
cache; no Raft and no network.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Applying build pages, 1 MiB per entry | 405 MB/s | 2,194 MB/s | 1,557 MB/s |
| Commit record | 16 us | 21 us | 9 us |
| One-page read, p50 / p99 | 4.7 / 8.1 us | 4.0 / 7.2 us | 3.4 / 4.9 us |
| The same during back-to-back checkpoints | 4.9 / 9.3 us | 3.7 / 6.7 us | 3.3 / 12.7 us |
| One-page write, p50 / p99 / max | 10 / 82 / 9,000 us | 7.5 / 39 / 1,500 us | 8.0 / 46 / 1,100 us |
| The same during back-to-back checkpoints | 9.5 / 71 / 6,500 us | 7.4 / 29 / 3,100 us | 7.7 / 30 / 2,400 us |
| One checkpoint | 59 ms | 47 ms | 65 ms |
| Anonymous memory of the process | 25 MiB | 25 MiB | 25 MiB |

A whole one-page command, path copies included, takes about 8 us, against 300 us for the log's
fsync, so a faster mutable tree could not gain much. A checkpoint of about 50 ms does not show in
the latency of reads or writes. The cause of run 1's low rate and of the write maxima was not
investigated.

## Decisions that follow

- **The commit is O(1).** A build's images are keyed with LSN 0 and its digest and coverage are
  summed as they arrive, so the commit record moves one tree pointer.
- **A truncation is one entry** that masks older images. Pruning keeps the deepest truncation after
  a built relation's commit, because its extents outlive the horizon. With that rule removed, or
  the rule that keeps the images of the commit LSN, the model test fails in under a second.
- **The horizon is a Raft command,** not a local clock. All replicas then refuse the same reads and
  reject the same records, and "reclaimable" is a final answer for the holders of extents.
- **Live images are counted by a scan,** not by reference counts, which would make an abort or a
  drop O(pages) on the apply thread. Scans are limited to 5% of one core per replica.
- **The default retention is five minutes.** Every overwritten page is kept that long on three
  nodes: 7 GB per 1,000 page writes a second. A long read of an unchanged relation is not limited by it.

## Packed leaves

The measurements above used one tree entry per page version. The tree now holds leaves of up to 64
entries, with each field stored as an offset from the leaf's minimum. `measure_ten_million_pages`
gave these ranges for 10 million pages, in three alternating runs on a shared, loaded machine:

| Order | Entries per leaf | Memory, MB | Checkpoint, MB | Insert, us | Random lookup, us | Encode, s | Decode, s |
|---|---|---|---|---|---|---|---|
| Ascending | Unpacked | 772 | 190 | 0.3-0.4 | 2.7-2.9 | 0.52-0.67 | 1.05-1.51 |
| | 32 | 157 | 112 | 0.8-1.2 | 2.1-2.6 | 0.16-0.21 | 0.21-0.26 |
| | **64** | 127 | 106 | 1.3-1.4 | 2.1-4.1 | 0.13-0.17 | 0.20-0.24 |
| | 128 | 115 | 103 | 1.9-2.8 | 2.3-3.3 | 0.11-0.12 | 0.17-0.19 |
| Random | Unpacked | 534 | 218 | 2.4-4.1 | 2.8-3.4 | 1.31-1.46 | 1.18-1.52 |
| | 32 | 240 | 179 | 3.0-6.1 | 2.6-3.7 | 0.49-0.82 | 0.33-0.46 |
| | **64** | 202 | 169 | 3.3-4.9 | 2.1-3.7 | 0.27-0.52 | 0.26-0.43 |
| | 128 | 184 | 164 | 4.0-5.6 | 2.3-3.1 | 0.21-0.31 | 0.23-0.30 |

Leaves of 128 save only 9% more and slow every insert. The cost of 64 is about 1 us per logged page on
the apply thread; its effect on a whole fenced publish was not measured. Eight of the remaining bytes
are the page hash, which detects lost and misdirected writes and cannot be compressed. Incremental
checkpoints were not built: random writes touch most leaves between two checkpoints.

## Limits

The index is in memory, at 13 to 20 bytes per logged page version, or 0.25% of the logged data. A
streamed build needs one descriptor per extent instead. A checkpoint rewrites the whole catalog, so
its frequency falls as the catalog grows. A store of many terabytes of logged pages per node would
need an index on disk; [cold pages become extents](cold-pages.md) instead.
