# An interrupt did not end a call to a paused service

Found by an independent test by a model. With the service stopped by SIGSTOP, `create` ignored the interrupt callback for 20 s.

**Cause.** An interrupt only marked the request as cancelled, and the caller waited for the answer.

**Fix.** A handler takes a request, and a caller withdraws it, by a compare-and-swap on the same word. A withdrawn request has no effect.

**Test.** `interrupt_withdraws_a_request_to_a_paused_service`.

**Cost.** An interrupted call can fail with `Interrupted` where a busy service would have executed it after more than 50 ms.

**Not covered.** A request that the service took before its pause, and the release of a build: only the service can tell their outcome.
