# Where PostgreSQL is patched

An unpatched server has no storage manager hook. The question was which hooks give a correct system
with the smallest patch. Options were only reasoned about unless a test or figure is named.

## Skipping WAL

| Option | Result |
|---|---|
| Pretend that the index is unlogged | Loses later inserts after a crash. |
| Skip in `bulk_write`, `log_newpage_range` and `GenericXLogStart` | Hash and BRIN builds still log. An access method that mixes its own records with skipped ones would have redo apply half of a page's history to the published page. |
| Discard the record in `XLogInsert` (chosen) | Covers every access method, and no record ever refers to a staged page. `pg_waldump` finds none for ten index definitions over nine access methods. |

`log_newpage_range` and `GenericXLogStart` keep a check, only to avoid reading the index again and
computing deltas.

## The service process

An ordinary background worker is not enough. After a backend crash the postmaster starts no worker
until redo has finished, and redo needs the service. At shutdown it stops workers before the last
checkpoint, which needs it too. Running the service's threads in the checkpointer would avoid a
patch, but puts threads in a process that `longjmp`s. The patch instead classifies the worker as a
WAL sender, which already has the right place in the shutdown order, and starts workers when redo begins.

## Errors through Rust frames

`pgrx` converts a server error to a panic and back, and drops its constraint name and context on the
way. Around `ambuild` that would change every unique violation. So the build hook calls `ambuild`
without a guard from a frame that owns nothing, and a resource owner holds the build. That also gives
the right order for free: the release callback runs after buffer pins are dropped and before the
index's lock is, for errors, savepoints and process exit alike.

## Unlogged relations

Local-only relations vanish at every node start, but PostgreSQL keeps unlogged tables across a clean
restart. Leaving them to `md` would be simplest, but would put them outside the staging quota. They
are copied to `md` files at shutdown and back at startup. After a crash the server's own reset
produces the same files from the init forks, so one restore path serves both. The cost is a shutdown
and a start that take time in proportion to the unlogged data.

## Wrong guesses

- "An interrupt callback makes every wait cancellable." A rollback during an outage hung in 3 of 3
  runs. The background writer was waiting for log space with a buffer's I/O in progress, and the
  abort waits for that buffer with interrupts held. The background writer now gives up after 2 s.
  The checkpointer does not, because that would fail the checkpoint and `DROP DATABASE` with it.
  Waiting for log space before choosing a victim would also block sessions that use only local tables.
  [postgres-safety.md](postgres-safety.md) replaces that timeout.
- "Only unlink runs after a transaction has ended." `DropRelationsAllBuffers` calls `smgrexists`
  there too. With a dead service it raised an error inside the abort. Only a kill run on an
  assertion build showed it, after 200 kills on a normal build had passed.
