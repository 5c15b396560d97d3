# A client that did not read blocked DROP DATABASE, its replay and a promotion

**Found by** an independent test by a model.

**Symptom.** A standby's client did not read its large result, and the primary dropped another database. Replay waited without a limit. If the drop was in
the WAL that remained at a promotion, the primary was fenced and no server accepted writes.

**Cause.** The drop and its redo wait until every backend has absorbed a barrier, which closes its files. A backend that is blocked in a write absorbed none,
as in stock PostgreSQL. It had no recovery conflict, so [patch 77](promotion-waited-for-a-client.md) did not disconnect it.

**Fix.** Patch 310: a blocked write absorbs barriers unless interrupts are held, as they are during an error report. In that case, a standby closes the connection after 1 s without progress.
Rejected: absorbing in every case. The write can be a report of `md.c`, which uses its open file afterwards, as `register_dirty_segment` does.

**Test.** The scenario `slow-client-blocks-database-drop`.

**Cost.** A standby's client that is blocked in an error report can lose its connection before `max_standby_streaming_delay`. On a primary, such a client
still delays `DROP DATABASE`, which is stock PostgreSQL's behaviour and fences nobody.
