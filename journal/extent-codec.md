# Extent codec

## Problem

Each stored byte is sent and written three times, so the compression ratio multiplies the publish
rate wherever the network or the store's disks are the limit. Compression costs CPU on a node that
serves queries, and a single-page read must stay cheap.

## Measurements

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
units on real indexes.

## Choice

zstd level 1, one page per frame.

- It stores 22% fewer spatial bytes and 6% fewer vector bytes than lz4. Level 3 gains nothing.
- 64 KiB units encode 1.4 to 1.6 times faster, but a single-page read fetches eight times the bytes
  and decodes up to 4.5 times longer.
- Compressing incompressible pages wastes 0.7 s of CPU per GB. After eight such pages in a row, the
  encoder tries one page in eight.
- `upload.codec` selects `lz4` or `none`. On vector pages lz4 takes under a third of the CPU.

One holder of each extent decompresses and hashes every page before it acknowledges. Otherwise a
page that is corrupted between the compute node's hash check and the compressor would be stored
three times under valid checksums. By the table, this costs 40 to 50% of the encoding time.

Not tried: choosing the level per extent (level -1 is nearly as good on vector pages), a dictionary
per build, and an end-to-end comparison of the codecs under foreground load.
