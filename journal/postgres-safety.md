# Outdated data directories, file-level tools and cancellation

Options were only reasoned about unless a test is named.

## A copy from after the last checkpoint

Such a copy has the current sequence number. The store can hold pages with transactions that its WAL
lacks, and the server would assign those transaction IDs again.

| Option | Problem |
|---|---|
| Check each page's LSN when it is read | Fails late, and not at all once the copy's WAL has passed that LSN. |
| Record the highest page LSN in the store | Hint bits and dead index entries depend on later commits without changing the LSN. |
| Keep the store's LSN in the data directory | Needs a local fsync before each append. |
| Write the WAL's flush position to the control page before each change | Up to twice the logged bytes when commits and evictions alternate. |
| A new log record for it | Changes the protocol and the store's files for one host. |
| The position as the size of a hidden relation (chosen) | Unusual, and needs one relation per 16 GiB of WAL. |

An extension is a record of a few bytes, is a maximum, and is ordered before the change by the log.
The first plan checked the position after redo. But redo writes to the store, and a refused copy must
change nothing, so the postmaster reads the WAL once more beforehand. A flush can end inside a record
or in the padding of a switched segment; a test covers both, because a false refusal stops a healthy server.

## File-level tools

| Tool | Without a refusal |
|---|---|
| `pg_upgrade` to the extension | Creates empty relations in the store, and copies the rows to local files that nothing reads. |
| `pg_rewind` | Overwrites the only data directory that matches the store. |
| `pg_checksums --enable` | Every page in the store fails verification. |

`pg_upgrade` comes from the new version and cannot be patched, but it starts both servers with `-b`.
The check for an unpatched `pg_checksums` first ran in the service, against a flag in the store. Its
test showed that the refused start had already marked the cluster as running, after which
`pg_checksums --disable` refuses too. The flag is now a local file that the postmaster checks.

## Waits that ignored a cancel

A truncation waited for log space in a critical section. The checkpointer waited for it with a buffer
pinned and locked, which blocked sessions, and aborts that discard the buffer.

A real reservation would have to pass from the backend to the service, which logs truncations.
Instead every change waits until 512 pages of the log are free, and the server does that wait before
it takes the lock. A session can still block in a *read* while it holds another buffer's lock, as a
uniqueness check does. Failing that session would turn an outage into errors, so the waiters check for
a cancel once per second instead.

A kill run on an assertion build then found an older bug. The abort of a build waits for buffer writes
after the transaction has ended; if the postmaster died there, the exit aborted the transaction again.
