# Locks and fences that survive SIGKILL

## Problem

F6 requires that a killed query process neither hangs the node nor aborts another's build, and
that a lock is taken only from a provably dead owner. F2 requires that 64 evictors cannot starve
`finish`, and that a paused evictor does not block the others. Every page write takes the fence.

The alternatives below were reasoned about, not built.

## Proof of death

| Option | Why not |
|---|---|
| Heartbeat or lease | A paused process looks dead, wakes up, and writes under a lock that it has lost. |
| `kill(pid, 0)` | A reused pid or an unreaped zombie looks alive indefinitely. |
| One pidfd or file lock per process | Each waiter would need descriptors for all others, and a file lock lives on in forked children. |
| **pid and start time from `/proc/<pid>/stat`** | Chosen. Any process can check any other, and only after a wait has timed out. |

Three cases would otherwise give a false proof:

- The main thread of a killed process can be a zombie while another thread is still in `pwrite`.
  A zombie counts as dead only when its thread count is 1.
- Reading `/proc` fails under descriptor exhaustion. Then only `ESRCH` from `kill(pid, 0)` is proof.
- A pid means nothing in another PID namespace, so the process table refuses such a process.

## Mutex

A robust `pthread_mutex_t` gets the kernel's prompt notification, but takes 40 bytes, needs
initialization, and has no portable way to name its owner. `RobustLock` is one futex word that holds
a slot index and the slot's incarnation number, and zeroed memory is an unlocked lock. The cost is
that a waiter notices a death only after its 20 ms sleep.

## Fence

| Option | Why not |
|---|---|
| A reader count in the fence word | Nothing records whether a killed process had incremented it, and all evictors write one cache line. |
| A count plus a per-process record | The two stores are not atomic, so the same ambiguity remains between them. |
| A bitmap of holders per fence | Exact, but it is one bit per process in each of 131,072 fences, and still a contended line. |
| **Each process announces the one fence that it holds** | Chosen. The store that acquires is also the record for recovery, and it goes to the process's own cache line. |

The exclusive side pays instead: it scans one cache line per process slot. A process can hold only
one fence at a time, which the storage manager never needs to exceed.

## Model checks

loom runs the fence's real protocol code (`fence/protocol.rs` is generic over the atomic word). It
finds each of three seeded bugs: no full barrier, a relaxed release, and a missing wake-up. One
writer against a builder that times out and retries passed without a preemption bound, but took 29 s,
so the committed test allows five preemptions with one writer and two with two writers.

A wrong first attempt modeled the futex with loom's `Condvar`. On a detected deadlock the mutex
guard panics again during unwinding and aborts the test executable; `park` and `unpark` do not.

stateright checks a model of the finish protocol (`crates/pagestage/tests/finish_model/`): 310,143
states in fenced mode and 889,191 in streamed mode, with no violation. It finds each of eight seeded
bugs. The model is written from the code, so it does not notice when the code changes. It covers one
generation; replacement, lost extents and store failures are tested with real processes only.
