# Import and export at disk speed

## Problem

`build import` and `relation export` move whole indexes, so a simple copy loop would hide the speed of
the publish. On the relation below, one staging thread took 1.6 to 5.5 s, and the publish 0.3 to 1.0 s.

All figures are seconds for a 2 GiB relation in 1 GiB segments, on ext4, release build, variants
alternating. They come from a shared, loaded machine (32 cores, load average 55 to 95), so only
large ratios mean anything. Each page has 256 random bytes and then zeros, and the input is in the page
cache: that keeps the store's disks out of the measurement, and says nothing about publish rates.

## Staging an import

| Option | Three runs |
|---|---|
| One thread | 5.54, 2.50, 1.58 |
| Eight build workers, 16 MiB stripes in block order | 2.28, 2.89, 2.87 |
| Eight workers, consecutive stripes in different segments (chosen) | 1.99, 1.64, 0.41 |

Threads alone gained nothing. The likely cause, not profiled, is the inode lock that serializes buffered
writes to one file. The chosen order was fastest in each round, but later single runs of it took 1.4,
2.8 and 4.0 s, so the size of the gain needs a quiet machine.

## Export to a file, including its fsync

| Option | Three runs |
|---|---|
| One reader, direct writes | 8.49, 11.18, 8.69 |
| Twelve readers, buffered writes | 7.99, 10.65, 9.43 |
| Twelve readers, direct writes (chosen) | 2.23, 2.21, 1.26 |
| For comparison: `dd if=/dev/zero bs=16M oflag=direct conv=fsync` | 2.71, 2.59, 2.20 |

Both are needed. The file is preallocated in every variant.

## Export to `| cat >/dev/null`

| Option | Runs |
|---|---|
| One reader | 7.21, 6.15, 5.57 (not alternated with the others) |
| Twelve readers that write in offset order (chosen) | 4.37, 3.13, 3.72 |
| The same with a 1 MiB pipe buffer | 3.52, 3.52, 4.09 |

The guess that context switches at the 64 KiB default were the remaining limit was wrong, and the
larger buffer was removed.

## Small relations

These and the following figures are from an idle 32-core machine, in alternating runs. `relation verify` ran at
3.5 GB/s for 1 GiB and at 1.1 GB/s for 64 MiB. With an allocator that returns no memory, 64 MiB became four
times faster (shared, loaded machine): each of twelve new connections faulted in several 2 MiB buffers on
both ends. Requests now have 512 KiB. At 256 KiB or less, the store would count them as foreground reads.

| `measure-commands`, ms | 2 MiB requests | 512 KiB requests |
|---|---|---|
| First verify, 64 MiB | 72, 87, 87 | 73, 91, 40 |
| Second verify, 64 MiB | 61, 59, 52 | 31, 34, 31 |
| Export, 64 MiB | 95, 96, 92 | 84, 73, 69 |
| First verify, 1 GiB | 406, 409, 417 | 402, 364, 349 |
| Second verify, 1 GiB | 312, 326, 300 | 246, 231, 206 |
| Export, 1 GiB | 844, 700, 835 | 851, 652, 641 |

One export of 4 GiB took 8.0 s there. On a shared, loaded machine it took 4.0 and 4.1 s, against 4.0 and 3.6 s
with 2 MiB requests and 4.4 s for a direct `dd`, so the disk limits it.

## The source-table scan

It was the slowest stage of a build through the library. The buffer pool never prefetched, so the scanner and
the store's connection thread, which need about the same CPU time per page, took turns. The pool now uses the
sequence detection that the PostgreSQL extension had, with eight 256 KiB requests in flight.
`measure-staging scan` rose from 499, 465, 583 to 996, 1019, 1151 MB/s. The profile that remains is copies,
checksums and the check of each page, on one core at each end.
