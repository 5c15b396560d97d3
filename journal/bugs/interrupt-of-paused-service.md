# An interrupt did not end a call to a paused service

Found by an independent test by a model. With the service stopped by SIGSTOP, `create` ignored the interrupt callback for 20 s.

**Cause.** An interrupt only marked the request as cancelled, and the caller waited for the answer.

**Fix.** A handler takes a request, and a caller withdraws it, by a compare-and-swap on the same word. A withdrawn request has no effect.

**Test.** `interrupt_withdraws_a_request_to_a_paused_service`.

**Cost.** An interrupted call can fail with `Interrupted` where a busy service would have executed it after more than 50 ms.

**Not covered.** A request that the service took before its pause, and the release of a build: only the service can tell their outcome.

The same test showed that a paused extender of a permanent relation blocks its other extenders. That is not fixed. The lock covers the log append and the size change,
and one pending extension per relation is what lets any process resolve a killed extender's record. Without the lock, each process needs its own pending extension, and
every reader of a size must resolve all of them. That wait can be interrupted, and ends when the process continues or dies.

Three smaller designs were checked against the code, and none was built:

| Design | Why it is no fix |
|---|---|
| Append the record, then compare and swap the size, and repeat after a conflict | A loser's record is in the log. If its next attempt is interrupted, the fork has grown by a part of a failed call. If it is killed, nothing announces its record. |
| Claim the blocks by a compare-and-swap, and let any waiter append the record | A killed caller's extension then applies although it was never logged, and completing it needs log capacity, for which a size query must not wait. |
| One lock per fork | Extenders of the same fork still wait. PostgreSQL would gain nothing, because its own extension lock covers the whole relation. |
