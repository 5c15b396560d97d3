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
- The limit of 16 batches in flight and the 1 MiB batch size were not tuned by measurement.
