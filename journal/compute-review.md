# Review of the compute side, and fuzzing

## Problem

The storage manager, shared memory, buffer pool, compute node, client and transport had been tested
only by their authors. A model that wrote none of them read their source against P1-P5, C1-C6, S1-S8
and F1-F6, asking at each step what a kill, a pause, an outage or a limit does there.

## Findings

Findings 1 to 7 each failed in a test before the fix. The tests of 8 to 10 were written with their
fixes; those of 9 and 10 were [later seen to fail](reviewed-store-checks.md) without them.

| # | Scenario | Effect | Fix |
|---|---|---|---|
| 1 | The service is killed while a process stays attached. | Pool hits, sizes and writes kept succeeding, and were stale once the node had restarted (P5). | Every call loads a flag that the kernel sets at the service's exit. |
| 2 | A writer is paused after its state recheck; the relation is dropped or replaced; the retention period passes. | The store rejected the record and ended the epoch. | The log writer sends `Skip` for a record that follows its relation's drop. |
| 3 | One thread extends a build while another thread of the attachment calls `finish` or `leave`. | The commit record had other sizes than the upload, which ended the epoch. | Both calls wait for the attachment's operation in flight. |
| 4 | A lost extent is uploaded again while an evictor holds one of its page locks. | The page went as zeros, the digest kept its old hash, and the build aborted. | The digest follows the zeros. |
| 5 | The whole store is unreachable for 10 s during the prepare. | Every extent counted as lost, and the whole build was uploaded again. | Silent holders count only while a leader answers. |
| 6 | Segment handles take a process's last descriptor before it has connected to the store. | The read retried forever. | The client closes a cached handle, but never the one that an eviction needs. |
| 7 | A process is killed between logging an extension and setting the size. | The store had more blocks than the node, even after a truncation. | Fault runs found it too; commit "Undo the logged extension of a killed process". |
| 8 | A process is paused inside a buffer set's lock. | Misses and modifications in 16 frames waited, uninterruptibly (F2). | The lock is gone. |
| 9 | `relation export` is killed. | Its preallocated temporary file stayed. | `O_TMPFILE`. A temporary name exists only just before the rename over an existing file, or on a file system without the flag. |
| 10 | `cluster init` runs again with a changed compute host. | The old certificate and port were kept silently. | It is refused until the node's directory is deleted. |

## Options

The rejected ones were reasoned about, not built.

- **1.** Reading `/proc` per call breaks C1, and a heartbeat timestamp leaves a stale window. A robust
  futex costs one load and one idle thread. The kernel marks it before it releases the process's file
  locks, so no successor can start first.
- **2.** A drop that drains the fence would let a paused process block it. Tombstones in the store
  grow for the life of an epoch. A second recheck just before the record takes its LSN still fails if
  an outage separates the two records. The log writer sees the final order, and needs only the set of
  live generations. It passes a staged relation's record on, so C5 still catches that defect.
- **3.** An exclusive fence at the seal would let a paused evictor delay the whole upload instead of
  only the commit.
- **8.** A timeout would make the wait interruptible and still block other pages. Instead, each
  process slot has its own spare page, and a frame is tagged first and checked for a duplicate after.
  Spare pages fall from 6.25% of the pool to 8 KiB per slot.

Microseconds per call on one thread, from three alternating runs of the `measure_overhead` example on
a shared, loaded machine (32 cores, load average above 100). The runs were cut off after 25 s, before
the last `modify_page` rows. Only the gain of `write_page` exceeds the noise.

| Call | With the set lock | Without |
|---|---|---|
| `read_page`, 64 MiB, hits | 1.55, 1.61, 1.98 | 1.79, 1.69, 2.13 |
| `write_page`, one page | 0.17, 0.22, 0.21 | 0.23, 0.26, 0.19 |
| `write_page`, 64 MiB, hits | 1.62, 1.58, 1.60 | 1.02, 0.89, 0.88 |
| `write_page`, 8 GiB, misses | 2.90, 3.00, 2.55 | 2.22, 1.99, 2.34 |

## Wrong guesses

These were cleared by reading, not by new tests.

- A prefetched response cannot be stale: its key holds the page's LSN bound, which every write raises.
- A late answer to an abandoned or hedged request cannot reach another: tickets are matched in order.
- A delayed duplicate of a prepare cannot replace a newer manifest: the store compares sequences.
- The appender's resends are idempotent, and the block arithmetic holds up to 2^32 - 2 blocks.

## Fuzzing

The targets read their input as choices, and correct checksums after the damage, because random bytes
stop at the first checksum. Inputs in one 150 s run per target, on the same machine: `messages`
648,400, `extents` 489,281, `snapshots` 167,578, `configuration` 131,736, `frames` 93,536, `commands`
32,597, `data_directory` 13,064 and `requests` 3,385, of up to 16 requests each. Those runs were clean;
for `snapshots` and `data_directory` they follow these fixes.

| Found by | Defect | Fix |
|---|---|---|
| `data_directory` | A Raft log file's alignment field has no checksum. `raft-engine` allocated that many bytes and aborted at every start. | The header is checked first, and the log is rebuilt from peers. |
| `snapshots` | `imbl` allocated whatever map length a catalog declared. | Maps are decoded through `BTreeMap`. |
| `snapshots` | A page index leaf with impossible sizes panicked its reader. | Decoded indexes are validated. The cost for a large catalog was not measured. |
| Reading | A log frame of 60 MiB could decode to over 1 GiB of records before its size check. | The log channel's frames are limited to one append. |

109 variants of the store, compute, client and workload files (encodings, line endings, quoting and
spelling) showed no misread setting and no crash. An empty workload file is the default workload.

## Known and not fixed

- `build pause` during a pass under the exclusive fence, in fenced mode or after streamed passes fail
  to converge, blocks that relation's evictors until `build resume`. Later fixed: the pause
  releases the fence, and the next hold logs the pages written meanwhile (8ee07ab).
- A node that a writer on another machine has replaced serves pool hits until it next reaches the store.
- `humantime` panics on the duration `18446744073709551615s 1000000000ns`. The value was removed from
  the `configuration` target's list.
- Two `Layout`s over one region can give overlapping atomics of different sizes from safe code. No
  caller does that.
- A frame's version now has 32 bits. A reader that is paused across an exact multiple of 2^32 changes
  of one frame would accept a torn copy.
