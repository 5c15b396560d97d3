# A concurrent unique build failed with `failed to re-find tuple`

The author of the insertion log predicted this from PostgreSQL's source, and an independent test by a model reproduced it. A duplicate key was inserted during
`CREATE UNIQUE INDEX CONCURRENTLY`, and deleted just after the validation had taken its snapshot. The statement failed with SQLSTATE XX000, where stock validation succeeds. No index was wrong.

**Cause.** The validation repeats the unique check of a row that an early round has inserted despite a conflict (V6). `_bt_check_unique` stops at a conflict if the checked row is dead by then,
and a repeated check that has not passed the row's own entry reports it as missing. PostgreSQL repeats only the checks of its own transaction's live rows, so it never takes that path.

**Fix.** One assignment in `validation-hooks.patch` counts a dead row as found. A test for liveness in the extension was rejected: the row can die between that test and the check,
which can also wait for the deleting transaction. Catching the error would need a subtransaction for each row.

**Test.** `duplicate_key_that_is_deleted_during_the_validation_is_no_error` failed with that error before the fix.
