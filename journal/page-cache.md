# The local page cache

## Problem

With the store 2 ms away, the first queries of a rebuilt index took 19 to 246 times as long as on stock PostgreSQL. The
node had just written every page of that index to its own disk, and deleted those files while it fetched the pages back.

## No library

The cache must be shared by processes that can be killed at any instruction, start no thread in them, and take over
existing files. `foyer` is a cache for one process, and keeps entries in its own region files. An embedded database such as
LMDB works across processes, but has one writer at a time and would copy every adopted page. Neither was tried.

## Correctness rests on the hashes alone

| Option (reasoned about) | Why not |
|---|---|
| A lock per page or chunk, held across the file I/O | A paused fill would stall an eviction, and a killed one needs recovery. |
| The table of last-written LSNs as the validity test | Its buckets are shared, so every write would invalidate unrelated pages. |
| Slots in one large file | Adoption would copy. |
| **Untrusted sparse files, and one hash per page in shared memory** | Chosen. A late, torn or lost file write is a miss, so only the hashes need a protocol. |

The protocol is in `page_cache/mod.rs`. The model explores 2.0 million states, and finds each of 11 seeded bugs. One of them
is not obvious: a writer that is killed between its log record and its LSN bound lets a fill cache the old page from a
lagging replica for good, so recovery raises the bound. Review found another that the model's single key cannot show: with
a salt per fork, a slow reader could accept the zero page of the next chunk in its slot.

A replaced writer serves hits until its next heartbeat, as it does from its buffer pool. A lease would make hits depend on
clocks, and fail them during a store outage.

## Index and eviction

Skewed reads (Zipf, exponent 1) of scattered single pages through a cache of 8,192 pages, with the reclaimer run after each
fill. The cells are hit rates over 50,000 reads, for a table of 4, 16 and 64 times the cache.

| Variant | 4x | 16x | 64x | Pages in use at 4x |
|---|---|---|---|---|
| Chunks of 32 pages, 4 slots per full chunk (first version) | 0.65 | 0.53 | 0.47 | 1,428 |
| The same, evicting whole chunks when the index is crowded | 0.71 | 0.48 | 0.40 | 5,648 |
| Chunks of 8 pages, 6 slots per full chunk, evicting whole chunks | 0.82 | 0.68 | 0.56 | 7,168 |
| **The same, evicting pages** | 0.82 | 0.70 | 0.62 | 7,168 |
| The hottest 7,168 pages, known in advance | 0.85 | 0.75 | 0.67 | 7,168 |

The guess was that four slots per chunk would be plenty. The index filled when the cache was at a sixth of its size.
Smaller chunks take 0.9% of the size in shared memory instead of 0.5%, so the default size went from 64 to 32 GiB.

| Removed from the chosen variant | Effect |
|---|---|
| Admission at the second miss | The same hit rates within 0.015, with 3.3, 8 and 13 times the file writes. |
| Protection of pages that were read twice | After a bulk load of four times the cache, the next 4,000 reads hit 0.49 instead of 0.81. |
| Protection at a second miss | A new working set of 300 pages in a cache of 512 stayed at 116 hits per pass, because the old one never aged. |

## What the cache gains

`postgres/run-bench --configurations stock,staged,uncached --places 5000000 --dimensions 384 --shared-buffers 32MB --rate 500`,
on four 8-core VMs about 2 ms apart, with TLS, before the fill queue. Medians of three alternating runs, and the worst.

| | Stock | With the cache | Without it |
|---|---|---|---|
| GiST, 207 MB: rebuild, s | 17.6 (18.8) | 20.2 (22.0) | 25.9 (42.8) |
| First queries, ms | 86 (101) | 134 (159) | 3,068 (4,244) |
| Read p99 during the rebuild, ms | 1.4 (1.7) | 1.7 (2.4) | 23 (40) |
| IVFFlat, 165 MB: rebuild, s | 2.4 (2.4) | 6.1 (6.3) | 7.7 (9.8) |
| First queries, ms | 527 (565) | 621 (668) | 23,233 (24,286) |
| Scan of 630 MB, s | 0.56 (0.61) | 0.46 (0.71) | 1.79 (1.80) |
| `COPY` of that table, s | 5.1 (7.6) | 7.3 (10.6) | 8.0 (8.5) |

The IVFFlat publish took 4.0 s with the cache and 2.2 s without, and the GiST publish 1.3 s and 2.9 s. That was not explained.
On an idle machine, a publish of 4 GiB of compressible pages takes 0.54 s including its adoption.

## What a hit costs

`measure_page_cache` on an idle 32-core VM, in microseconds per page, against a bare `preadv` of the same file. Medians of 12.

| | Hit | Bare | Ratio |
|---|---|---|---|
| Single random pages | 2.69 | 1.87 | 1.15 to 1.50 |
| Scan, 16 pages per call | 0.97 | 0.72 | 1.31 to 1.53 |

The difference in a scan is the hash, 0.21 us with AVX2. `xxhash-rust` takes 0.12 us with AVX-512, but selects its
instructions at compile time, so the hash stayed.

## What it costs when it never hits

The same program, in microseconds per page. An *empty* cache stores every page; a *full* one refuses first misses, and evicts
for writes. Medians, with the difference from no cache.

| Store | Operation | No cache | Empty | Full |
|---|---|---|---|---|
| Three other 8-core VMs, TLS, 7 runs | Scan | 28.1 | 28.8 (+3%) | 27.5 (-2%) |
| | Random read | 1,814 | 1,921 (+6%) | 1,711 (-6%) |
| | Logged write | 68.5 | 68.7 (0%) | 71.7 (+5%) |
| Same machine, 12 runs | Scan | 3.10 | 4.59 (+48%) | 3.29 (+6%) |
| | Random read | 141 | 145 (+2%) | 144 (+2%) |
| | Logged write | 15.3 | 16.0 (+5%) | 17.3 (+13%) |

Single runs differ by 10% and more, so the random reads across machines show no clear cost. The goal of 5% is missed on one
machine, where the store answers faster than the kernel allocates pages. The worst write run there took 61 us.

The first version wrote each fill in the reading process. A page that is new to the file costs 2 us in a sequence and 9 us at
a random offset, and up to 20 us more on a VM whose host must first provide the memory. The first scan then took 35.9 instead of
21.7 us per page across machines, and 25.9 instead of 5.2 on one such VM. A process that misses often now copies its pages to a queue
for a thread of the service. If the queue is full, it skips a first miss and writes a second one itself, so two scans warm
a table. Writes do not use the queue: a read in between would wait for the log (L3).

## Write-back

Adopted pages used to be deleted, and are now flushed, so the steady write-back (S4) continues in the cache's files. On the
idle VM that gained nothing: in the 38 s after an adoption of 4 GiB, `fdatasync` of another file had a p99 of 0.45 to 0.58 ms without it and
0.49 to 0.50 ms with it, in three runs each. It stays for slower disks, where it was not measured.

## Fault runs

The first 1,000 schedules found no wrong page, and 13 of them found a page of an aborted build in a cache file. In the one that was
examined, a write had followed the commit record, and a new writer's epoch then discarded that record. The file was on the replaced
node, which never restarted; the checker now skips its directory, as it does its staging directory. A restart did leave such
files to the background, which P2 forbids, and now deletes them before it admits processes.

Seeds 0 to 999 then passed twice, before and after the fill queue. The second time they had 5.9 million operations, 50,656 committed
builds and 1.3 million hits, and the sweep passed at all 131 fault points. Of 447 further seeds one hung, by a defect of the
injector: two overlapping faults left a descriptor limit lowered.

The checks of P1 read the store through `StoreClient`, whose crate cannot depend on the cache. The seeded bugs that lose a late
write are still detected with a cache that holds the whole database.
