# An override vouched for a log that had lost its end or a file

**Found by** a review by a model. Tests then showed an accepted override after a flipped bit in the last batch, and after a file was shortened.

An independent test by a model also found that a node without peers started without its newest file, and deleted the files before a missing one.

**Cause.** `raft-engine` takes a damaged end for a torn write, and a missing file for a purged one. Only the rewrite queue had a record of its length.
Neither that record nor `batch-marker` was synced.

**Fix.** Each queue has a record of its first file, its last file and that file's synced length. A log that lacks any of it is corrupt. The record is synced before a file is deleted or
recycled, after a file is added, and with each sync of the rewrite queue. After an appended batch it is written before the acknowledgement, without a sync. `batch-marker` is synced at its creation.

**Tests.** `an_override_refuses_a_log_with_a_damaged_last_batch`, `an_override_refuses_a_log_with_a_shortened_file`, `a_log_without_any_one_of_its_files_is_corrupt`,
and `check_deleted_rewrite_file_is_detected_after_power_loss`.

**Cost.** One small buffered write per batch, and three more syncs per log file. A copy of `log/` that is taken file by file from a running node can count as corrupt.

**Limit.** If a power loss reverts the record and the last batch is also damaged, the bytes on disk equal those of a torn write. Only a second fsync per commit could tell them apart.
That breaks no promise: the quarantine restores the batch, and the override's documentation counts such a disk as an older one.
