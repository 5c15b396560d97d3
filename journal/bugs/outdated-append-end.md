# An outdated `append-end` made an intact log count as corrupt

**Found by** an independent test by a model. It ran the current programs, then an unreleased build with the same directory version, and then the current ones again.
Every node set its log aside.

**Cause.** The earlier build purges files without updating [`log/append-end`](shortened-log.md), so the record named files that were gone.

**Fix.** The record of a new file is synced before that file gets its first batch. An intact batch in a later file therefore shows that the record is outdated, and recovery ignores and
replaces it. A later file without a batch, or a longer last file, does not count: a crash leaves those, and a missing file must still be detected then.

**Tests.** `a_log_that_was_continued_and_purged_without_its_record_is_intact` and `an_unrecorded_file_without_a_batch_does_not_hide_a_missing_file`.

**Cost.** That one start cannot detect a missing `.raftlog` file from the record, like the first start after any upgrade.

**Limit.** If the earlier build purges a file without writing to a new one, the directory equals one that has lost that file, and counts as corrupt. That breaks no promise:
every release refuses the directory.

The same two builds differ in the last field of a peer's summary. Each rejects the other's, as too short or too long, so a mixed cluster stalls but misreads nothing
(`a_summary_with_one_field_fewer_or_more_is_not_decoded`).
