# The node's log in shared memory

## Problem

Any of 64 processes appends records, and one thread sends them to the store in LSN order. A killed
writer must leave no hole (F6), a paused one should delay nobody (F2), the commit must append under
the exclusive fence without waiting (F1), and a build must not exhaust the log for foreground writes.

## Options

Only the last one was built; the others were reasoned about.

| Option | A writer is paused | A writer is killed |
|---|---|---|
| Byte ring, copy under one lock | Every append waits. | The next owner discards the partial record. |
| Byte ring, reserve a position and copy outside the lock (PostgreSQL's WAL) | Appends continue, but nothing after its position becomes durable. | Its LSN must be filled with a no-op, once its death is proven. |
| One ring per process, merged by the log writer | Nobody waits. | Nothing to repair. But the LSN is unknown until the merge, and a write needs it at once for the page's last-written LSN. |
| **Copy into allocated chunks, then take the LSN with one compare-and-swap** | Nobody waits; it holds only its chunks. | The record is whole or absent. Recovery frees its unpublished chunks. |

The chosen design also makes a reservation plain ownership of chunks, with no position attached,
which is what step 5 of `finish` needs.

## Costs and details

- A record without pages occupies a whole 8 KiB chunk. The default foreground capacity therefore
  holds 2,048 unacknowledged records of any size up to one page.
- Chunks are freed on acknowledgement, not when the log writer copies them out. One setting then
  bounds shared memory, the resend queue, and the build data ahead of a foreground record.
- A thread cannot wait on a futex and a socket together, and an eventfd cannot reach processes that
  share only memory. The log writer sleeps on the futex while nothing is in flight. Otherwise it polls
  the socket, and a second thread forwards futex wake-ups to it.

## Batches in flight

Durable one-page writes per second, in closed loops against three in-process store nodes on one disk.
Three alternating runs of one second each, on a shared, loaded machine (32 cores, load average 100).

| Limit | 8 writers | 64 writers |
|---|---|---|
| 1 | 1,126, 1,347, 1,061 | 6,094, 4,678, 5,464 |
| 2 | 2,348, 1,482, 1,209 | 8,487, 6,152, 6,772 |
| 4 | 1,936, 1,166, 1,200 | 9,523, 6,223, 4,022 |
| 16 | 1,744, 1,136, 1,361 | 7,489, 4,427, 5,064 |

With 64 writers a limit of 2 beat both 1 and 16 in every run, but the runs of one limit differ by as
much. The limit stays 16 for now: it also caps the build data in flight, at 1 MiB per batch, and these
runs had neither builds nor network latency. Repeat them on an idle machine, with a publish running.
