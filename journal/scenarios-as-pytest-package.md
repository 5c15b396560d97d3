# The scenarios are one pytest package

## Problem

118 scripts used twelve harnesses of 2,891 lines, with six `Server` classes, four `Testbed` classes and seven `wait_until`. Half of the
`wait_until` functions raised after their timeout and half returned `None`. Each harness had its own cleanup, and only one had a PID
namespace, so a killed run could leave processes and mounts. A hand-written runner read the verdict from the last line of the output.

## Isolation

| Option | Result |
|---|---|
| `unshare` in the xdist worker | Not tried. A worker has threads and cannot enter a PID namespace, so it needs cleanup code again. |
| `fork` for each test | Not tried. The child of a process with threads may inherit held locks. |
| A subprocess that imports and calls the test function | Not tried. It has no fixtures, and must send exceptions back itself. |
| A second pytest process under `unshare`, which sends its reports to the worker | Chosen. It costs one more start of pytest for each test. |

The inner process evaluates the `xfail` marker itself, so `raises=BugError` sees the real exception. All files are on a tmpfs of the mount
namespace. A probe with a store, a server, a loop device, a packet filter and a stopped process left no process, loop device or mount after
SIGINT, SIGKILL of the whole run, or the timeout. A known issue failed the run with a `SetupError`, an `assert`, a pass and an early exit.

The harnesses configured their servers and stores differently, and those settings are part of each workload. They became the named
profiles of `harness/profiles.py`, with their timeouts, instead of one default.

## Does each check still fail?

A converted regression scenario that passes proves little. The old and the new suite therefore also ran against two older versions, which
have many of the bugs. The second version ran only the scenarios that had passed on the first.

| Version | Bug in both suites | Setup failure in both | Pass in both | Different |
|---|---|---|---|---|
| a5018f2 | 50 | 5 | 41 | 1 |
| d935cb3 | 16 | 1 | 24 | 0 |

The difference was a fault of the conversion. The merged `fill_space` opened its file with `O_APPEND`, as one of its two predecessors did.
On an ext4 without extents glibc emulates `posix_fallocate`, and refuses such a descriptor. The function ignored every `OSError`, so the disk
stayed empty and `unreserved_shutdown_empties_unlogged_tables` passed with its bug. It now accepts only `ENOSPC`, and shows the bug again.

At a92209c the new suite has the outcomes of the old one, and all 140 controls pass in 239 s with 8 workers.

## Wrong guesses

- Waiting for the end of every child of a killed postmaster seemed to make `ipcrm` unnecessary. In two of two runs of
  `changed_mount_points` the next start was refused: the System V segment had one attachment although no such process existed.
  `kill_server` removes the segment.
- Commands got a group ID of their own, for packet filters. A command opens its compute node's memory through `/proc/PID/fd`, which needs
  the same group ID.

## Variants that only had a flag

Some scripts had flags that no CI run passed. Eleven of those variants are now tests. `full-store-cannot-restart --shared-disk` is not: with
the log on the full disk, the old and the new scenario both fail at a92209c, because the metadata replicas do not catch up and the drop
gets no answer. The other dropped flags were aids for diagnosis (`--stock`, `--numeric`, `--no-drop`), or further triggers of one bug (`--load`,
and `--no-partition` and `--three-nodes` of the removal).

## A setup that depended on timing

`base_copy_fills_store_at_start` failed its setup in the one run of the old suite and in one of two runs of the new one: no new base copy
appeared. A copy is due once the WAL since the last one exceeds that copy's files. With `max_wal_size = 96MB`, checkpoints ran during the
100 MB load. The log of the failure has one at 0/708C798 and the last at 0/D000110, 100 MB later. A copy at the first has the whole table and
the catalogs, so no further one is due. The primary now has `max_wal_size = 1GB`, which leaves only the explicit checkpoint. The data, the
free space, the timeout and the check are unchanged.
