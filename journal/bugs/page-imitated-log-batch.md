# Chosen page contents made every store node discard its log

**Found by** an independent test by a model, in an unreleased fix. Pages with 24-byte strings in the format of a log batch were logged, and the three nodes were
killed. Each took its log for corrupt and set it aside.

**Cause.** To tell damage from a torn tail, recovery looks for an intact batch after the last valid one. A recycled file has old pages there, and a batch's
checksum depends only on the file's sequence number.

**Fix.** Each appended batch ends with 16 random bytes, which are in `log/batch-marker`, and the scan requires them. The first version used the cluster's and the
node's id, and a second test repeated the loss with a hand-written `cluster_id = 1`. The comparison
precedes the checksum, so such pages no longer slow the scan either. Turning recycling off was rejected: the pages of a torn batch would still be scanned.

**Test.** `old_page_bytes_that_imitate_a_batch_are_no_damage`, and the scenario `chosen-cluster-id-lets-pages-discard-logs`.

**Cost.** About 30 bytes per batch. Damage among the batches of an earlier release is taken for a torn tail, as that release did.
