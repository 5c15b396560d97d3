# A missing file in `pg_twophase` dropped a prepared transaction's table from the store

**Found by** an independent test by a model, from the limits of the [check of status logs](older-commit-log-prunes-rows.md).

A transaction created a table and was prepared, and its state file was deleted after a checkpoint. The next start took the transaction for a crashed one, and dropped the table from the store.
A restore had the prepared transaction, and `COMMIT PREPARED` succeeded, but a query failed with `relation 21474852915 does not exist in the store`.
The directory's stamp does not show the loss of one file.

## Decision

Each checkpoint saves the IDs of the transactions that have a state file, and only an outcome in `pg_xact` removes an ID. After redo, a start or promotion requires that each of them is prepared or has ended (W16).

| Option | Verdict |
|---|---|
| Check before redo | `COMMIT PREPARED` removes the file, and only redo shows that outcome after a crash. |
| Remove the ID in a hook of `COMMIT PREPARED` | It needs a patch, and one more sync in each such commit. |
| Save only the files that exist | The checkpoint that ends the recovery would forget the missing one before the check. |
| Rebuild the file from the store | Each start would read the base copy. A restore does that already. |

An older file that returns needs no rule, because the server removes the file of a transaction that has ended.

## Limits

- The start fails after it has marked the server as running, so the next one empties the unlogged relations.
- A promotion first failed after it had fenced the primary. It now checks before, and takes the outcomes in the remaining WAL into account.

**Tests.** `restores::lost_state_files`.
