# Buffered, direct or mapped staging

## Problem

A build writes each page up to 60 times and reads it up to 790 times, from up to 64 processes, and
a 150 GB index does not fit in memory. On a loaded machine a staged write took 1.4 to 1.8 times a
bare `pwrite`, and the profile was ext4's inode lock, which serializes buffered writes to one file.

Commit 57dd8b4 has every variant below behind `staging.io_mode` and `staging.publish_read_mode`;
56fb58a removes them. Figures come from `workloads/measure-staging NAME --variants ...` on an otherwise
idle VM (32 AMD EPYC cores, one ext4 disk of about 2.7 GB/s shared with three store nodes), unless
marked. Lists are alternating runs. "Limited" means that the whole cluster ran in a 1.5 GiB memory
cgroup with a 3 GiB index; those are single runs.

## The three designs

An I/O error on a mapping is a SIGBUS in an evictor, which P3 forbids. *Mapped* therefore lets the
kernel copy (`process_vm_writev` on the process itself), which returns `EFAULT` instead; that error
path was not tested. *Unchecked* uses `memcpy`, as an upper bound.

| | Buffered | Direct | Mapped | Unchecked |
|---|---|---|---|---|
| `calls`, 64 processes on 512 MiB: thousand writes/s | 340, 307, 329 | 89, 88, 89 | 1768, 1738, 1519 | 1669, 1740, 1707 |
| Thousand reads/s | 9198, 8450, 8765 | 101, 108, 88 | 6429, 6195, 6186 | 9754, 9182, 10128 |
| Page tables of all workers, MiB | 7 | 7 | 71 | 71 |
| `parallel`, 64 processes insert 512 MiB: write s | 1.30, 1.25, 1.35 | 8.8, 9.2, 9.1 | 0.80, 0.81, 0.78 | 0.78, 0.73, 0.78 |
| `bulk`, 1 GiB: write s | 0.49, 0.48, 0.48 | 1.24, 1.45, 1.39 | not run | 1.75, 1.83, 1.83 |
| `bulk`, 1 GiB: publish s | 0.61, 0.82, 0.94 | 1.05, 1.26, 1.41 | not run | 0.69, 0.97, 0.97 |
| `bulk`, limited: write + publish s | 1.8 + 2.5 | 3.1 + 3.2 | 10.3 + 3.1 | not run |
| `parallel` with 1 update and 2 reads per page, limited | 13.9 + 4.3 | stopped at 25 s | no result in time | not run |

**Buffered stays, and the others have no switch.** Direct I/O won nothing, even beyond memory.
Mappings give five times the write rate on one segment, but cost 16 bytes of page tables per page in
each process: 19 GB for 150 GB and 64 processes, against a budget of 0.6 GB. They are also four to six times
slower for sequential writes, and 1.7 times faster at best on a whole write phase that does no
computation. A mapping of only the hottest ranges was reasoned about, not built.

The original ratio was an effect of the loaded machine: on the idle one it is 1.09 to 1.17.

## Under foreground load

The same commit, which paces no builder, with 64 query processes at 10,000 requests/s and no adaptive credits.
Each cell has two runs with spatial pages, then one with vector pages. Latencies are of the write interval.

| | Buffered | Direct | Mapped |
|---|---|---|---|
| `loaded-append`, 1 GiB through the pool: write s | 1.53, 1.23; 1.23 | 12.5, 12.1; 12.4 | 2.52, 2.27; 2.36 |
| Publish s | 0.65, 0.92; 1.23 | 1.05, 1.38; 1.91 | 0.81, 1.00; 1.48 |
| Remote read p99, ms | 1.3, 1.1; 1.1 | 1.5, 1.5; 1.5 | 1.1, 1.1; 1.1 |
| Durable write p99, ms | 4.1, 3.6; 4.6 | 4.0, 4.0; 3.8 | 3.6, 4.2; 4.1 |
| `loaded-parallel`, 64 processes insert 256 MiB: write s | 0.73, 0.77; 0.77 | 3.17, 3.22; 3.45 | 0.35, 0.36; 0.39 |
| Publish s | 0.21, 0.28; 0.41 | 0.60, 0.64; 0.79 | 0.27, 0.34; 0.45 |
| Remote read p99, ms | 47, 41; 54 | 11, 11; 13 | 13, 12; 15 |
| Durable write p99, ms | 45, 48; 62 | 21, 21; 24 | 31, 23; 22 |

Content changes only the publish, and the order of the write times is that of the idle machine. The load shows
one new cost of buffered staging: with 64 unpaced writers on one segment, its read p99 is 3.5 to 4 times the
others', probably because an evicting query waits for the same inode lock. All three are far outside the
foreground bound there, so the remedy is to pace the builders, and the choice stands. An index that exceeds
memory was compared only without load.

## Folio size

Unexpectedly, the cost of rewriting a page depends on the write that *created* its page cache
folio. A C probe on one 256 MiB file, in CPU microseconds per page (shared, loaded machine, the lower of
two runs):

| First write | 8 KiB | 32 KiB | 128 KiB | 512 KiB | 2 MiB |
|---|---|---|---|---|---|
| Sequential fill | 5.6 | 2.0 | 2.2 | 2.2 | 15 |
| Later random 8 KiB write | 2.3 | 2.4 | 4.3 | 11.1 | 40 |
| Deletion | 2.2 | 1.0 | 0.7 | 0.6 | 0.6 |

| Change | Gain by itself | Cost |
|---|---|---|
| Writes are split at `staging.max_write_size` (32 KiB) | Rewrites after a bulk fill: 255 against 122 thousand/s (one run) | A bulk append takes 1.2 to 1.3 times a bare one, hashing included |
| Own read-ahead (`FADV_RANDOM` and `WILLNEED`) instead of the kernel's | `parallel`, limited: 18.2 s against a run stopped at 25 s | `rewrite`, limited: 11.7 against 10.4 s |
| A builder evicts up to four of its consecutive cold pages with one write | Appends through the pool: 121, 169, 140 against 122, 122, 105 thousand/s | It holds four frame locks during that write |

The guess for read-ahead was the reverse: that the kernel's large folios would slow a sequential
rewrite several times. They did not. The evidence for the default is one run of each, on a disk with an
unusually large 8 MiB read-ahead; `staging.read_ahead_size = 0` restores the kernel's.

## Publishing pages that have left the page cache

| Publish seconds | `uncached`, 2 GiB, free memory | `bulk`, limited | The same on a shared, loaded machine |
|---|---|---|---|
| Buffered, kernel read-ahead | 1.78, 2.07, 2.16 | not run | 5.0, 5.4 |
| Buffered, no read-ahead | 2.06, 2.26, 2.39 | not run | not run |
| Buffered with `WILLNEED` | 1.76, 2.05, 2.13 | 2.82 | 6.2, 9.1 |
| Direct for evicted ranges (chosen) | 2.20, 2.36, 2.48 | 2.49 | 3.8, 3.4 |

The disk moves 2.1 GB of reads and 3.2 GB of writes in the first column, so its roofline is 2.0 s.
Direct reads lose 15 to 25% there, but pages are evicted only when memory is short, and then they win.
The likely cause is that buffered reads evict the cached end of the index. Reading a whole extent per
direct call (56fb58a) was expected to close the gap. It took 2.04, 2.24, 2.84 s against 1.91, 2.12,
2.29 s and 60 MiB more, and was removed. Before Linux 6.5, which has no `cachestat`, all reads are buffered.

## Write-back

A sweep used to start at a fixed age of 20 s. It now starts at two thirds of the kernel's own expiry
age, or near its dirty threshold, in 256 KiB steps, so that a build that would have stayed in memory
takes no disk time. The gain of this change was not measured by itself.
