# Scan and build speed under PostgreSQL

All figures are from a shared, loaded machine with 32 cores and the store on loopback.

## Readahead

PostgreSQL 17 issues no prefetch for sequential access, because it expects the kernel's readahead.
The extension detects consecutive reads and keeps up to 8 in flight. A 269 MB table, three
alternating runs:

| | Depth 0 | Depth 8 | Local tablespace |
|---|---|---|---|
| `count(id)`, 16 pages per read | 559 to 614 ms | 242 to 350 ms | 176 to 200 ms |
| `VACUUM`, one page per read | 3657 to 4096 ms | 407 to 533 ms | not measured |

The first measurement, with all cores busy, showed no gain (scan: 372 to 405 ms at depth 0, 414 to
473 ms at depth 8). Two guesses were wrong. Prefetches were not being discarded: `strace` showed that
no read waited. Two `brk` calls per read were not the cost: memory management was 0.2% of the profile.
The gain appeared once other load was paused.

That version (d4af706) prefetched reads of the server's own size, and missed two cases. With small
shared buffers the server reads one page at a time. And a parallel scan deals out 2,048 chunks, of 4
blocks for a 67 MB table, so no process saw a sequence and a B-tree build waited for every page.

Prefetches now have 32 blocks and serve any read inside them, and a patch makes each chunk 1/16 of
the rest of the table. PostgreSQL's own read-ahead advice was rejected by reading: its distance is
limited by buffer pins.

## Profile by stage

Data is on tmpfs unless marked, which favours stock: its WAL costs no disk time. The table has 500,000
rows, and shared buffers are 4 MB. Wall times and even CPU samples vary by 30% between runs here.

| Stage | Roofline | At d4af706 | Change | After it |
|---|---|---|---|---|
| Serial scan, backend CPU per page outside the server | Stock's `pread`, 1.4 to 2.9 µs, plus 0.6 for two checksums | 12.5 µs | Prefetches of 32 blocks, and thin LTO | 5.5 µs |
| | | | No heap trim after each response | 3.5 µs |
| Parallel 30 MB B-tree without its publish | Stock: 271 to 317 ms | 377 to 528 ms | Both readahead changes | 231 to 339 ms |
| `pwrite` CPU of a 33 MB B-tree on ext4 | 8 ms ([staging-io.md](staging-io.md)) | 24, 21, 21 ms | Runs of pages per write | 14, 15, 18 ms |
| Unpaced publish of 6 MB | 6 ms at the idle publish rate | 38 to 73 ms | Extents of 1 MiB | 26 to 53 ms, once 100 |
| Unpaced publish of 30 MB | 30 ms | 102 to 145 ms | Extents of 2 MiB | 81 to 114 ms, once 145 |
| First scan of that index | Stock: 39 to 73 ms | not run | | 72 to 148 ms |
| `DROP INDEX` | Stock: 7 to 10 ms | not run | | 0.6 ms |
| `REINDEX`; with `CONCURRENTLY` | Stock: 213 to 310; 312 to 439 ms | not run | | 456 to 493; 693 to 834 ms |

Starting readahead after 4 blocks instead of 32 showed no gain above the noise on a 1 MB index.

**Re-reads.** The extension takes 15% of an SP-GiST build's samples and 7% of a spilled HNSW build's.
Page hashes (S5) are 10 and 4 points of that, and LTO changed neither. XXH3 takes 218 ns per page with
AVX2 and 95 ns with AVX-512, but the Rust library that has the latter selects it at compile time. `crc-fast`
halves the frame checksum, 0.16 µs per scanned page, which did not justify replacing a dependency.

**Pacing.** On an idle server the 30 MB B-tree took 170 to 200 ms to publish. The store had taken the
build's own scan for foreground load, and started at its initial 96 MB/s. A load now stops counting
when it ends, and parallel workers join the build before they scan. Under pgbench at 200
transactions per second the same build waited 140 ms as a builder and 210 to 275 ms in its publish:
it ends before the controllers can raise their rates.

At this load the node's controller also lowers its rate on noise: a 213 MB B-tree published in 0.11 s
idle, and in 4.5 s at 500 transactions per second. Medians of three 118 MB builds at that rate, with
the four servers running at once:

| Node's latency slack | Build, s | Publish, s | pgbench p99 before, in the build, in the publish, ms |
|---|---|---|---|
| 150 µs, the library's default | 2.41 | 1.01 | 5.6, 6.8, 8.3 |
| 1 ms (chosen for the extension) | 1.89 | 0.57 | 5.9, 5.9, 6.5 |
| 1 s, so only the store paces | 1.86 | 0.60 | 5.4, 6.5, 6.3 |
| d4af706, where only the store paces | 1.85 | 0.47 | 6.1, 7.4, 5.3 |

At the default sizes, idle builds took 1.0 to 1.14 times as long as stock, and published in 0.15 to 0.17 s. At 500
transactions per second the same publishes took 0.7 to 2.3 s, which is most of the remaining gap.

**Uploading before `finish`.** Commit 913922c uploaded full extents of an appending build while it was
written. Milliseconds on an idle server, three alternating runs:

| | Stock | Publish, off | Publish, on | Total, off | Total, on |
|---|---|---|---|---|---|
| B-tree, 30 MB | 274, 280, 261 | 150, 148, 151 | 106, 91, 110 | 421, 451, 463 | 350, 419, 406 |
| B-tree, 4 million rows | 2563, 2024, 2437 | 247, 147, 166 | 44, 36, 30 | 2757, 2582, 2439 | 2324, 2443, 2383 |

It hides most of a large publish. Commit 2410ffa removed it, because no page of a build may leave the
node before `finish`, and the model check and the history checker rely on that.

## Earlier findings

Each written page was first copied, because readers set hint bits during a write and the hash must
match the stored bytes. A building index has no such readers, so its pages are no longer copied. The
C library's share of the builder's samples fell from 9.5% to 3.2%, but the hash rose from 3.0% to
9.2%, presumably because it now takes the cache misses. The two profiles differ in data size and file
system, so no gain is claimed.

With staging off, SP-GiST and spilled HNSW are 13x slower. The likely reason, not profiled, is that
they re-read pages that they have just evicted, and such a read waits until the write is durable.
