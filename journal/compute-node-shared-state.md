# Shared state of a compute node

## Problem

Any query process can be killed or paused at any instruction, and the node must carry on (F6).
Create, drop, begin and commit each change the catalog, the cache, the quota and the log together.
A staged page needs a hash, a lock and a dirty mark, in at most 16 bytes, and the exclusive
fence must find the dirty pages of a 20-million-page relation in under a millisecond.

The rejected options below were reasoned about, not built, except where a change is described.

## Who changes the catalog

- **Every process, under robust locks.** Each operation needs a repair routine for every point at
  which its caller can die, and the log does not tell recovery whether a dead process appended its
  record. A paused holder blocks all creates.
- **One service thread.** No repair, but a truncate that waits for a fence delays every other process.
- **One service thread per active process slot, behind a shared-memory mailbox.** Chosen. Readers
  of the catalog take no lock. The price is two thread switches per create, drop or truncate. Extends
  stay in the calling process and ask for space in growing steps of up to 16 MiB.

## Page lock, hash and dirty mark

- **Striped locks** are small, but a paused writer blocks unrelated pages, which F2 forbids.
- **A 4-byte lock beside the hash** costs 20 bytes per page with the publisher's copy of the hash.
- **The hash word is the lock.** Chosen: 8.25 bytes per page in shared memory and 8 in the publisher.
  The word holds the writer's id during a write, so a killed writer leaves a mark that needs no
  recovery scan. Readers do not lock, because a killed reader would lose the hash. Comparing the word
  before and after a read is not enough to prove corruption, as two writes can restore it; a write
  counter per leaf closes that gap.
- A flat dirty bitmap of 20 million pages is 2.5 MB to scan under the fence. The radix tree that
  holds the hashes also summarizes dirty marks, so the scan visits only dirty leaves.

## Late writes that do not converge

The first version ran new passes after each fence timeout. On rereading it, one paused writer beside
busy ones would have logged passes without end. Passes now run only between successful holds. It also
went straight from 32 pages to the unbounded fenced step, so 64 hot pages could put a credit wait under
the fence. A last attempt now reserves half of the bulk log first.

## Figures

Shared, loaded machine (32 cores, load average above 100), so only CPU times are comparable.

| `pagestage bench micro --size 256MiB`, 64 processes, three runs | Staged, CPU ns | Bare, CPU ns |
|---|---|---|
| Read | 2,430 to 2,794 | 2,011 to 2,171 |
| Write | 15,270 to 18,455 | 9,967 to 10,752 |
| Write, one process | 5,034 to 8,166 | 5,338 to 7,523 |
| Cache hit | 22 to 26 | |

In a profile with 16 processes, the largest costs of a staged read outside the kernel were the hash
and the load of the page's word. The largest cost of writes, staged and bare together, was spinning on ext4's
inode lock, which serializes buffered writes to one segment.

`workloads/fence-hold.toml` with 50 builds and 64 evictors held the fence for 0.12 ms at the median and
2.4 ms at most, including the drain.
