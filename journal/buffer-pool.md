# A buffer pool whose users can be killed

## Problem

A query process that is killed while it evicts or modifies a page must not lose that page's earlier
modifications or force a node reset (F6). The pool must also work with 16 frames and 64 processes.
PostgreSQL's design (a chained hash table, pin counts, in-place modification) resets the whole server
in this case, because each of the three can be left half updated.

## Options

The alternatives were reasoned about, not built.

| Part | Alternative | Chosen |
|---|---|---|
| Page lookup | A hash table and one global clock. An eviction updates two chains and a frame, which needs an intent record and repair code. | Sets of 16 frames with a clock each. The frame's tag is the only mapping. |
| Readers | Pins and shared locks, recorded per process for recovery. 64 pins can exhaust 16 frames, and a hot page's cache line is written by every reader. | Copy the page and validate a version. A killed reader leaves nothing. |
| Writers | Modify in place with a per-process undo image. Readers wait, and the dead process's slot cannot be reused until the undo has run. | Copy into a spare page and switch with one store. |

Recovery is then only the takeover of a lock. Tests kill a process at every arrival at every fault
point, and 200 times at random instructions, and check that no completed modification is lost or torn.

## Costs

- Every access copies the page, and a modification copies it twice. Each process slot has one spare page.
- A set can be full while others have cold pages. Consecutive blocks map to consecutive sets, so one
  relation that fits in the pool has no conflict misses.
- A paused process blocks the pages whose frames it has locked. The first version also had a lock and
  a spare page per set; [compute-review.md](compute-review.md) says why they were removed. The table
  below is of that first version.

Mean time per call with a 128 MiB pool over storage that does nothing, from one run of
`cargo run --release -p pagestage-buffer --example measure_overhead` on a shared, loaded machine
(32-core AMD EPYC VM, load average 35). Each cell is 1 thread / 8 threads.

| Call | One hot page | 64 MiB, all hits | 8 GiB, nearly all misses |
|---|---|---|---|
| `read_page` | 0.19 / 0.18 us | 2.1 / 1.9 us | 1.4 / 1.6 us |
| `write_page` | 0.26 / 8.8 us | 1.4 / 1.7 us | 2.4 / 2.7 us |
| `modify_page` | 0.47 / 9.8 us | 2.3 / 4.2 us | 3.7 / 5.4 us |

Readers of one hot page do not slow each other. The step from 0.19 to 2.1 us runs the same code on
pages outside the CPU caches, so it is the price of copying a whole page. A host that inspects only a
few bytes per page would do better with pins.
