# A killed caller's truncation removed later writes

Found by an independent test by a model.

**Symptom.** A process was killed while its truncation waited. Another read the old size and wrote the last block, and the
service then truncated. With a buffer pool, the page stayed dirty past the end, and failed every checkpoint and eviction.

**Cause.** The service ran a request without checking that its caller lived. Create, drop and expose did the same.

**Fix.** After its last wait, the handler announces the change in the mailbox, and then refuses it if the caller is dead. Every
call first waits for announced changes of dead callers. The check alone would leave a window before the change. The pool
discards a dirty page whose block no longer exists.

**Tests.** `waiting_truncation_of_a_killed_process_is_refused`, `calls_wait_for_the_admitted_truncation_of_a_killed_process`,
`dirty_page_of_a_removed_block_fails_no_checkpoint_or_eviction`.

**Cost.** One read of `/proc` per create, truncation, drop or expose, and one more load per call. During a change, other calls
scan the mailboxes and read `/proc`. The shared memory format changes. Speed was not measured.
