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

## The gap to stock

The target is 1.1x of stock's build time. The measured ratio is 1.3x to 2.5x (`docs/postgres.md`).

CPU samples of the builder at 1 kHz, for a 23 MB SP-GiST index in 4 MB of shared buffers:

| | Stock | Staged |
|---|---|---|
| Server and PostGIS | 2217 | 2056 |
| Kernel | 1791 | 1713 |
| Extension, of which page hashes (S5) | 0 | 888, 443 |
| Total | 4164 | about 4825 |

So CPU explains about 16%. The rest is waiting that has not been broken down. The candidates are the
table scan from the store, the publish, and the wait for exposure at commit. Four publishes of an
83 MB index under pgbench took 203 to 209 ms. Every short build takes about 0.4 s longer than
stock's; whether that cost is fixed or grows with size needs a run at the default sizes.

Each written page was first copied, because readers set hint bits during a write and the hash must
match the stored bytes. A building index has no such readers, so its pages are no longer copied. The
C library's share of the builder's samples fell from 9.5% to 3.2%, but the hash rose from 3.0% to
9.2%, presumably because it now takes the cache misses. The two profiles differ in data size and file
system, so no gain is claimed.

With staging off, SP-GiST and spilled HNSW are 13x slower. The likely reason, not profiled, is that
they re-read pages that they have just evicted, and such a read waits until the write is durable.
