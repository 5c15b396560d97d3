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

**Limits.** Damage that turns another status into a commit is not noticed, nor is damage inside `pg_multixact` or `pg_commit_ts`.

**Tests.** `older_commit_log_loses_no_commit`, `damaged_state_file_of_a_prepared_transaction_keeps_the_previous_copy`, and a property test in `renewal/transactions.rs`.
