# A renewal lost commits and prepared transactions

**Found by** an independent test by a model, from the limits of the [verified renewal](base-copy-trusted-local-files.md). With an older page in `pg_xact`, a restore after the next renewal had 2,000 of 2,020 rows.
A deleted or corrupt file in `pg_twophase` was omitted from the copy without a message.

**Cause.** A renewal checked only the sizes of the files in `pg_xact`. It took a state file with a wrong checksum for one that a later checkpoint was writing.

## Commits

The new copy has each commit that the previous copy or the WAL since then has. The log names a file that lacked one.

| Option | Verdict |
|---|---|
| Refuse the renewal | The right status is known, and no statement could give up the damaged file. |
| Build the files from the previous copy and the WAL alone | An abort is not ordered against a checkpoint, and one mistake in the decoder would then lose commits that the disk has. |
| Add the known commits to the disk's contents | Chosen. It can only add commits. It takes 8 KiB of memory for each 32,768 transaction IDs since the previous copy. |

## Prepared transactions

A transaction that the previous copy or the WAL shows as prepared needs an intact state file, an outcome in `pg_xact`, or an outcome in the WAL. Otherwise the store keeps the previous copy.
The WAL alone is not enough: the server removes the file only after the wait for a synchronous standby, so the previous copy can have the file of a transaction that ended before its checkpoint.

## Multixacts and commit timestamps

An older file in `pg_multixact` or `pg_commit_ts` replaced the correct one in the same way, and so did a deleted file in `pg_commit_ts`. A lost multixact hides which transaction has updated a row.
The server writes each entry of these logs once, to a page of zeros, and a record has its value. One rule therefore serves all three: an entry comes from the WAL, or else from the previous copy, or else from the disk.

| Option | Verdict |
|---|---|
| Merge the nonzero bytes | A crash can make the server reuse a multixact's number, and the merge would then combine two values. Whole entries are copied instead. |
| Let the WAL replace a timestamp on the disk | With a replication origin that has set no time, the record has 0 and the file has the local time. A timestamp is only added. |
| Collect the time of every commit | It takes 10 bytes for each commit on servers that record none, and would report the commits from before `track_commit_timestamp` as missing. Only those from the checkpoint's `oldestCommitTsXid` on count. |

A renewal holds the pages of these logs that the WAL has written since the previous copy, which is less than the size of that WAL.

**Limits.** Damage that turns another status into a commit is not noticed, nor is damage that changes a timestamp to another one. [Another check](older-commit-log-prunes-rows.md) keeps the running server from using an older page.

**Tests.** `older_commit_log_loses_no_commit`, `damaged_state_file_of_a_prepared_transaction_keeps_the_previous_copy`, `older_multixact_file_loses_no_update`,
`older_commit_timestamp_file_loses_no_timestamp`, `commit_timestamps_disappear_only_with_their_setting`, and the property tests in `renewal/transactions.rs` and `renewal/entries.rs`.
