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
