# A damaged rewrite file was truncated, and an override vouched for it

**Found by** an independent test by a model. One flipped bit in the last `.rewrite` file took an idle database back to an older state. After an override beside a dead
node, a commit was lost and the replicas diverged.

**Cause.** The check for damage before the tail covered only the append queue. In the rewrite queue a later intact batch proves nothing, because several
batches share one sync.

**Fix.** After each sync of a rewrite file, the node records its length in `log/rewrite-end`. A truncation below that length is corruption, and the log is set aside.

**Test.** `an_override_refuses_a_log_with_a_damaged_batch_in_its_rewrite_queue`.

**Cost.** One small write per purge of the log.
