# Extent codec

## Problem

Each stored byte is sent and written three times, so the compression ratio multiplies the publish
rate wherever the network or the store's disks are the limit. Compression costs CPU on a node that
serves queries, and a single-page read must stay cheap.

## One thread

One thread, 64 MiB of the benchmark's generated pages, best of three passes, on a shared, loaded
machine (32-core AMD EPYC VM, load average 13). Decode time is for one unit, which is what a
single-page read pays.

| Content | Codec | Unit | Ratio | Encode MB/s | Decode µs |
|---|---|---|---|---|---|
| spatial | lz4 | 8 KiB | 1.56 | 636 | 3.1 |
| spatial | lz4 | 64 KiB | 1.56 | 603 | 22.1 |
| spatial | zstd level -1 | 8 KiB | 1.71 | 404 | 3.4 |
| spatial | zstd level 1 | 8 KiB | 1.99 | 455 | 8.9 |
| spatial | zstd level 1 | 64 KiB | 2.03 | 641 | 40.5 |
| spatial | zstd level 3 | 8 KiB | 2.00 | 331 | 8.2 |
| vector | lz4 | 8 KiB | 1.18 | 1328 | 1.6 |
| vector | lz4 | 64 KiB | 1.18 | 1184 | 15.4 |
| vector | zstd level -1 | 8 KiB | 1.24 | 657 | 2.3 |
| vector | zstd level 1 | 8 KiB | 1.26 | 400 | 8.3 |
| vector | zstd level 1 | 64 KiB | 1.25 | 623 | 13.2 |
| vector | zstd level 3 | 8 KiB | 1.26 | 217 | 8.7 |
| incompressible | lz4 | 8 KiB | 1.00 | 4809 | 0.3 |
| incompressible | zstd level 1 | 8 KiB | 1.00 | 1464 | 0.5 |

Generated pages share nothing with their neighbours, so the table understates the ratio of 64 KiB
units on real indexes. These are files of 7 to 16 MB that PostgreSQL built from generated rows, best of
nine passes on the same kind of machine. A cell is the ratio and the encoding rate in MB/s.

| Index | lz4 | zstd -1 | zstd 1 | zstd 1, 2 KiB dictionary | lz4, 64 KiB | zstd 1, 64 KiB |
|---|---|---|---|---|---|---|
| B-tree | 1.40, 928 | 1.54, 633 | 2.28, 366 | 2.36, 319 | 1.54, 927 | 2.68, 496 |
| GiST | 1.45, 5109 | 1.50, 1242 | 1.87, 497 | 2.14, 395 | 1.65, 4136 | 2.08, 999 |
| HNSW | 1.13, 1981 | 1.25, 474 | 1.35, 361 | 1.32, 284 | 1.17, 1707 | 1.34, 497 |
| IVFFlat | 1.09, 2404 | 1.09, 980 | 1.17, 435 | 1.19, 292 | 1.10, 2249 | 1.20, 540 |

Wrong guess: that level -1 is nearly as good as level 1 on vector pages. That holds only for generated
ones. On these files it stores 7 to 8% more vector bytes, and 25 to 48% more of the others.

## End to end

70771d3 added 64 KiB units and level -1 to the real upload and read path, and b036a61 removed them. The
index had 1 GiB, codecs ran alternately, and every page was verified. A cell is the median of three runs in
MB/s, with the range in parentheses.

"Capped links" is the loaded setup of [the replication schemes](replication-scheme.md) at 1 Gbit/s, with the
relay. It ran before 570b575, so every codec filled the link and was far outside the foreground bound.
"One machine" is an idle cluster with three store nodes on one 8-core VM.

| Codec | Capped links, spatial | Vector | CPU s per GB: spatial, vector | One machine, spatial | Vector |
|---|---|---|---|---|---|
| none | 109 (103-110) | 106 (102-107) | 3.3, 3.6 | 726 (711-989) | 730 (605-921) |
| lz4 | 165 (158-173) | 132 (131-132) | 4.2, 4.9 | 1045 (926-1373) | 843 (775-992) |
| zstd -1 | 178 (169-185) | 137 (136-139) | 5.1, 6.4 | 1057 (923-1264) | 877 (835-920) |
| zstd 1 | 200 (199-206) | 138 (134-140) | 6.6, 8.1 | 1033 (945-1109) | 801 (736-857) |
| lz4, 64 KiB | 155 (153-163) | 131 (121-132) | 4.5, 5.4 | 892 (862-1324) | 819 (733-853) |
| zstd 1, 64 KiB | 212 (173-213) | 135 (130-138) | 5.7, 6.9 | 1039 (1013-1079) | 830 (757-953) |

The CPU time is that of the compute node's service in the runs with capped links, including TLS and the log.

With the rate controller of 570b575, five alternating runs gave the rates below, followed by the median read p99
in ms during the publish. The one-machine load was 10,000 requests per second, with a control p99 of 2 to 3 ms.
Elsewhere the control's was 12 to 19 ms.

| Under load | none | lz4 | zstd 1 |
|---|---|---|---|
| Capped links, spatial | | 68 (53-94); 36 | 99 (52-117); 22 |
| Capped links, vector | | 47 (36-70); 45 | 56 (36-79, four runs); 31 |
| Capped disks, spatial | | 81 (48-95); 26 | 103 (98-109); 25 |
| One machine, spatial | 150 (106-188); 4.6 | 300 (180-349); 4.3 | 168 (85-213); 4.2 |
| One machine, vector | 217 (144-269); 2.4 | 199 (113-218); 2.4 | 151 (81-208); 4.3 |

For single-page reads, one program alternated between relations of each codec on one idle machine. Most reads
went to the disk. A cell has the p50 in µs of three runs of 600 reads.

| Pages | none | lz4 | zstd 1 | lz4, 64 KiB | zstd 1, 64 KiB |
|---|---|---|---|---|---|
| GiST | 234, 250, 263 | 234, 251, 262 | 240, 261, 275 | 287, 301, 313 | 295, 269, 231 |
| HNSW | 232, 243, 257 | 226, 236, 253 | 243, 254, 271 | 283, 280, 281 | 342, 340, 327 |

The cache was kept between the runs, and 64 KiB units fill it eight times as fast, so the first run compares best.

## Where the CPU goes

In a profile of a 1 GiB vector publish with TLS on a shared, loaded machine, the upload threads had 4,400
samples in zstd, 480 in the read of the staged file, about 100 each in encryption and copying, and 80 in page
hashes and frame checksums together. On the store, decompression led, after the write itself. No copy,
allocation or checksum was worth removing. The relay removed two of the compute node's three sends, and 8% of
its CPU time; the store nodes make those sends now.

## Choice

zstd level 1, one page per frame.

- It stores 22% fewer spatial bytes and 6% fewer vector bytes than lz4. Level 3 gains nothing.
- Where a link binds, that makes it 21% faster than lz4 on spatial pages and 5% on vector pages. It also led
  in each loaded setup on separate machines. A read pays about 10 µs.
- lz4 wins under load on one machine, by 1.3 to 1.8 times, where queries, store and publish share the
  cores. A deployment has separate machines, so the default stays.
- 64 KiB units take 14% less CPU, and store 10 to 15% fewer bytes of real B-tree and GiST pages. But a
  cold single-page read takes 23 to 41% longer, and an index is published once and read all day.
- Compressing incompressible pages wastes 0.7 s of CPU per GB. After eight such pages in a row, the
  encoder tries one page in eight.
- `upload.codec` selects `lz4` or `none`. On vector pages lz4 takes under a third of the CPU.

One holder of each extent decompresses and hashes every page before it acknowledges. Otherwise a
page that is corrupted between the compute node's hash check and the compressor would be stored
three times under valid checksums. By the table, this costs 40 to 50% of the encoding time.

Not built: a dictionary per build. It stores 13% fewer GiST bytes and little else, encodes 13 to 33% slower,
and an extent could no longer be decoded by itself.

## A codec per extent

The choice above holds where a link or a disk binds. On two cores zstd binds instead. The 16 workers form a closed queue, so
their time collects at the bottleneck, and the share of it that they spend compressing (the wait for a core included) says
whether that is the CPU. An extent uses lz4 while the decayed share exceeds a threshold. Cheaper extents lower the share, so the
mix settles between the codecs. Reading the staged file is not counted: lz4 cannot speed up a slow disk.

Idle clusters with TLS and three store nodes; three alternating runs in MB/s. "Bytes" is the traffic or store disk
writes relative to zstd's.

| Setup | Pages | zstd | Threshold 0.4 | Threshold 0.2 | lz4 | Bytes at 0.2 |
|---|---|---|---|---|---|---|
| 8-core compute machine, 8-core stores, 2 GiB | spatial | 614, 476, 496 | 597, 515, 600 | 568, 485, 543 | 429, 382, 442 | 1.01 |
| | vector | 372, 328, 335 | 380, 331, 378 | 411, 369, 340 | 360, 357, 347 | 1.00 |
| 2-core compute machine, 1 GiB | spatial | 225, 232, 210 | 246, 239, 234 | 273, 258, 275 | 260, 253, 278 | 1.24 |
| | vector | 170, 156, 150 | 187, 185, 178 | 207, 193, 210 | 232, 242, 213 | 1.06 |
| One machine, 2 cores for the compute node, 1 GiB | spatial | 405, 402, 368 | 607, 632, 635 | 587, 646, 609 | 582, 586, 606 | 1.26 |
| | vector | 348, 317, 343 | 535, 491, 454 | 500, 494, 475 | 587, 498, 480 | 1.06 |

The threshold is 0.25. The choice gains 20 to 55% on two cores, and avoids the 15 to 30% that fixed lz4 loses on spatial pages where the
network binds. Its cost is store space for as long as the index lives, so it has a switch.

Wrong guess: that the share alone suffices. In overlapped mode, passes of one or two extents had a high share although
most workers were idle, and the whole index was stored with lz4. The choice now also requires a queue of extents.

Not solved: a publish that waits for its own node's scheduler stays with zstd, even if its CPU use is what delays the queries.
