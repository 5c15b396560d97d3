# A failed base copy at a clean start emptied all unlogged tables

**Found by** an independent test by a model.

**Symptom.** One read error while the start stored the configuration or the base copy failed the start. The next one ran crash recovery.

**Cause.** The startup process failed after the control file said "in production".

**Fix.** If the store can still restore the server, the start continues with a warning, and the copy is retried. Otherwise the service requests a fast shutdown, which writes a shutdown checkpoint.

**Test.** `failed_base_copy_of_a_clean_start_keeps_unlogged_tables`.

**Cost.** In the second case, `pg_ctl start` fails but the postmaster's exit code is 0.
