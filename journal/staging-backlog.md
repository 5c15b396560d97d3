# Staging space that was not returned, or not reserved

## Many small builds

**Problem.** 86,000 one-page builds beside queries left 50 GB staged. Three causes multiplied:

- A build's first grant had a surplus of 256 blocks, so one page took a file of 2,056 KiB.
- That is one block more than a deletion step, so each file was charged 2 MiB against the deletion rate. At its floor
  of 16 MiB/s that is 8 builds per second, while builders are charged only for the 8 KiB that they add.
- Any number of deletions could yield to queries, and they took turns, so with a backlog each one finished later.

**Choice.** The surplus is at most seven times the fork: one page takes 64 KiB, and a growing build makes two more
requests to the service. Only the 16 largest deletions yield; the others run like those of local-only relations. Exempting
files below a size was rejected, because builds just above it would accumulate in the same way. Ending all pacing at a
backlog was rejected, because small builds would then hurry the deletion of a large one, which queries notice
([foreground-bound.md](foreground-bound.md)). With deletion postponed indefinitely, one build of 100 pages and 100 builds of
one page now leave 16 files instead of 101. The limit of 16 was not tuned.

Without `fallocate`, a file has the size of a whole segment, and deleting one page took 512 paced steps. A file that
occupies no more than one step is now truncated at once.

## File systems that reserve nothing

**Problem.** The accounting assumed that a granted block had left the free space of `statvfs`. On ZFS it has not
until it is written, so two relations could be granted the same space, and the failure moved to an eviction.

| Option | Result |
|---|---|
| Write zeros | ZFS compresses them, and copies on write. |
| Detect the file system, or probe `fallocate` | One more code path, which CI would never run. |
| Subtract all granted bytes from the free space | Safe, but counts written blocks twice: a build could use half of the disk. |
| Subtract the granted bytes that the files do not occupy (`st_blocks`) | Exact everywhere, but lists the directories for each grant. |

The service uses the third, and repeats with the fourth before it refuses a request. The test makes `fallocate` fail
with `EOPNOTSUPP`; nothing was run on ZFS or Btrfs.
