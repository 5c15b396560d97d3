# A codec that knows the page layout

## Problem

zstd took 75 to 80% of a publishing node's CPU time, and halved GiST pages at best. It sees a page as bytes, but an index page is a table of
fixed-size rows whose neighbors differ in a few low bits. The benchmark hid this, because its generated pages had no such structure.

So the benchmark came first. A workload can now take its pages from a file that PostgreSQL wrote. The 16 bytes that identify a page in the
benchmark overwrote `pd_lower` and `pd_upper`, and moved to the LSN, the checksum, the flags and `pd_prune_xid`. The roofline's disk probe now writes new blocks, and its CPU probe
includes the store.

## Design

An unsafe prototype had bit-packed fixed-size tuples and Huffman-coded the exponents of floats. It made table pages worse (2.01 to 1.42), because
it packed text as integers. Scans of tables are the largest traffic, so three things changed.

- **One rule for losslessness.** Each part marks the bytes that it holds in a bitmap, and a last part holds all others. Overlapping items, garbage in the free space
  and a wrong guess about an array need no special case. The only condition is that the items together fit in a page, which also bounds the decoder's work.
- **Text is not a column.** Counting how often a byte equals the one in the two previous rows estimates a column's entropy in a few vector
  instructions. A column of text whose packed size exceeds that goes to the last part, in row order, where lz4 or zstd can find repetitions.
- **No Huffman coder.** zstd exposes its own only through unsafe internal functions. Tiers of codes of 1 to 4 bits with an escape need only compare, shuffle, compress and expand
  instructions on 64 bytes. They serve exponents and hexadecimal text alike.

A rotation that moves the longest run of constant bits to the top replaces the prototype's special case for block numbers. It also handles fields that follow a short varlena header.
The earlier column that predicts another is the nearest one in two sampled rows. That finds a box's other corner and a polygon's repeated coordinates.

`bitpacking` packs the blocks, and `fearless_simd` provides safe vectors and the dispatch at run time.

## Ratios on other data

The heuristics were tuned on 20 relations. The following ones have other schemas and another seed, and no decision was based on them. The points lie around the cities of GeoNames, and
the vectors are all-MiniLM-L6-v2's embeddings of 4,000 lines of PostgreSQL's manual (two concatenated for 768 dimensions). The times are from a machine with a load average above 200, and up to twice those of an idle one.

| Pages | zstd | First version | Final | Smaller of both | Encode µs: zstd, layout | Decode µs: zstd, layout |
|---|---|---|---|---|---|---|
| GiST, points around real cities | 1.97 | 5.91 | 5.93 | 5.93 | 25, 7 | 11, 4 |
| GiST, polygons | 1.93 | 4.20 | 4.27 | 4.27 | 29, 10 | 10, 4 |
| SP-GiST, points | 1.91 | 2.69 | 3.79 | 3.79 | 35, 21 | 14, 6 |
| B-tree, two integers | 5.27 | 24.56 | 24.52 | 24.53 | 26, 7 | 12, 2 |
| B-tree, dates with duplicates | 2.08 | 3.11 | 3.17 | 3.17 | 54, 17 | 19, 8 |
| B-tree, text | 3.12 | 4.34 | 4.86 | 4.86 | 36, 27 | 20, 12 |
| B-tree, integers after updates | 3.15 | 8.60 | 8.54 | 8.54 | 31, 16 | 16, 8 |
| GIN, jsonb | 3.98 | 4.66 | 4.83 | 4.87 | 20, 17 | 10, 4 |
| GIN, full text | 3.24 | 3.14 | 3.09 | 3.35 | 17, 12 | 9, 4 |
| GIN, trigrams | 2.29 | 2.15 | 2.15 | 2.32 | 25, 13 | 14, 2 |
| HNSW, 384 dimensions | 1.30 | 1.48 | 1.48 | 1.48 | 29, 8 | 15, 4 |
| HNSW, 768 dimensions | 1.36 | 1.52 | 1.52 | 1.53 | 23, 6 | 13, 3 |
| HNSW, halfvec | 1.40 | 1.44 | 1.43 | 1.43 | 36, 12 | 16, 5 |
| IVFFlat | 1.15 | 1.27 | 1.27 | 1.27 | 17, 6 | 12, 2 |
| Table, sensor readings | 3.57 | 7.36 | 6.68 | 6.68 | 32, 11 | 16, 4 |
| Table, order lines | 3.33 | 4.79 | 5.02 | 5.02 | 30, 34 | 13, 7 |
| Table, jsonb | 4.62 | 6.91 | 7.33 | 7.33 | 32, 21 | 15, 6 |
| Table, names and points | 2.20 | 2.76 | 2.78 | 2.78 | 26, 29 | 12, 11 |
| Table, the same after updates | 2.42 | 2.76 | 2.77 | 2.77 | 33, 45 | 16, 15 |
| Table, polygons | 2.11 | 2.53 | 2.54 | 2.54 | 20, 14 | 18, 7 |
| Table, text and vectors | 1.39 | 1.53 | 1.53 | 1.54 | 23, 12 | 18, 5 |
| TOAST table, vectors | 1.41 | 1.55 | 1.55 | 1.56 | 20, 6 | 12, 3 |

The targets for three copies were 0.75 bytes for points, 0.85 for polygons and 2.25 for HNSW. These ratios give 0.51, 0.70 and 2.03, before 17 bytes of frame header per page.
GIN's posting lists are already delta-coded, and zstd often wins there. So the compressor compares the two on one page in 256, and on every page while zstd wins.

## Each change alone

The ratios are from the tuning set. The times are minima over repeated pages on the loaded machine, whose noise hides a change below about 10%.

| Change | Effect |
|---|---|
| The first version | GiST points 1.89 to 5.64, polygons 1.89 to 4.11, HNSW 1.37 to 1.62, the benchmark's table 2.27 to 3.04 |
| A word can be two columns of 16 bits, and a binary column stays in rows of one length | SP-GiST 2.69 to 2.83, GIN 6.95 to 7.26, the table 3.04 to 3.08 |
| Short items, such as dead tuples, are not rows, and a tuple's first two words are always columns | SP-GiST 2.83 to 3.74, B-tree with duplicates 3.60 to 4.01, B-tree on URLs 5.24 to 5.07 |
| Transposition in tiles of 4 by 4, with vectorized parsing and coverage, and 13 fixed choices of tiers | GiST 4.1 to 3.6 µs to encode and 2.6 to 1.9 to decode; the table 8.4 to 6.8 and 2.8 to 2.3 |
| Six fixed widths for exceptions instead of a search that stopped at 12 | The table 3.13 to 3.21. The time, which was the aim, did not change. |
| Vectorized passes over line pointers and lengths | B-tree 4.3 to 3.4 µs to encode; within the noise elsewhere |
| Rejected: choosing the predictor from 32 rows | Within the noise in time, and up to 3% more bytes |

The second round cost the sensor table 9% (7.36 to 6.68). It is in the evaluation set, so this was not investigated.

AVX2 took about as long as AVX-512. With SSE2 alone, encoding took 0.6 to 1.0 times as long as zstd's, and decoding 0.4 to 1.4 times.

## End to end

One idle 32-core AMD EPYC VM, TLS, three store nodes on one disk; medians and ranges of three alternating runs of `workloads/measure-codecs`. Both sides are the same program.
Its zstd path, which switches to lz4 when compression is the bottleneck, is that of a92209c, whose benchmark cannot read pages from a file. CPU times cover the whole run.

| Pages | Codec | MB/s | Roofline, MB/s | Store writes per byte | Compute CPU, s/GB | Store CPU, s/GB |
|---|---|---|---|---|---|---|
| GiST points, 4 GiB | zstd | 1,331 (1,221 to 1,361) | 1,926 | 1.81 | 3.09 | 8.1 |
| | layout | 3,102 (3,083 to 3,260) | 4,990 | 0.54 | 1.55 | 3.1 |
| HNSW, 2 GiB | zstd | 993 (992 to 1,028) | 1,628 | 2.45 | 3.87 | 11.0 |
| | layout | 1,076 (1,075 to 1,119) | 1,726 | 2.04 | 2.32 | 8.3 |
| A table through the log, 1 GiB | zstd | 321 (316 to 359) | | 2.74 | 7.40 | 15.8 |
| | layout | 380 (366 to 399) | | 1.97 | 5.94 | 11.0 |

| Pages | Ratio: zstd, layout | Encode µs: zstd, layout | Decode µs: zstd, layout |
|---|---|---|---|
| GiST points | 1.92, 5.67 | 19.4, 5.5 | 9.0, 2.7 |
| HNSW | 1.27, 1.48 | 19.4, 5.8 | 10.7, 2.2 |
| A table with rows of one length | 2.27, 3.21 | 23.9, 11.5 | 10.5, 3.9 |

The targets for bytes are met. These are missed:

- **GiST publishes 2.3 times as fast, not 3 times.** Both kinds of index reach 62% of the roofline, which the store's disk sets. HNSW gains only what its bytes save.
- **The compute node's CPU time falls to 0.50 for GiST and 0.60 for HNSW, not to a third and a half.** The codec itself takes 0.28 to 0.30 of zstd's time. It is now 0.7 of GiST's 1.55 s/GB.
  The rest is the read of the staged file, hashes, copies, yields and the service's other threads, so even an encoder of 1.5 µs would only just meet the target.

The encoder's own bound is one pass over the page, well below 1 µs. It takes 5.5, and its profile is flat: no source line has more than 4%. The same GiST pages take 3.2 µs when 200 of them repeat,
so cache misses and mispredicted branches, such as the jump on each block's width, are the likely next step.

## Reads and commits

A point read decodes one page, in 2 to 4 µs instead of 9 to 11, and for rows with much text in about zstd's time. A commit logs WAL pages. They fail the check of the page header and use zstd as before.
Neither latency was measured end to end, where a round trip and an fsync are far longer.

## Verification before the only other copy is deleted

One holder already decodes and hashes each page of an extent before it acknowledges, and the rewriter uploads in the same way. A defect of the encoder therefore fails a publish and loses nothing.
A second decode on the compute node would add half to the encoder's time for no further safety.

The store checks a logged page too, but a rejection would stop the log at that page for good. So the writer decodes each logged page first, and sends it raw if that fails. That costs 3.9 µs for a table's page,
and both steps together still take 15 µs against zstd's 24. For rows with much text, they take up to twice zstd's time.

A page built to be slow, with 680 shuffled items and exceptions in every block, decoded in 8 µs on the loaded machine.

## Not built

- Columns after a field of varying length. Only the words at both ends of a row are columns, and the middle goes to zstd. Following varlena headers would save an estimated fifth of the table of names and points,
  but a NULL shifts the fields again, and only the schema tells by how much.
- A code for GIN's posting lists.

## Tests

libFuzzer ran 9.2 million inputs on the second version and 2.4 million on the final one, without a finding. Four mutations of the codec each failed a property test. One showed that no stored page
had a split column, so a change of that format would have passed; such a page is now among them. With `pagestage.codec = layout`, a run of 8 kills and 4 differential schedules passed.
The codec became the default after [an independent test](rebuild-review.md), which also removed that setting, and made the seeded fault runs write slotted pages.
