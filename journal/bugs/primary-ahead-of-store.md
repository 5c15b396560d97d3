# A primary started although the store had lost its indexes

**Found by** an independent test by a model. An override after the loss of two disks lost a `REINDEX`. The primary started, and index scans failed with "unexpected zero page".

**Cause.** The start compared only the LSN of the last checkpoint with the store's. Redo repeats logged changes, but the pages of a build are not in the WAL.

**Fix.** The start is refused if a publication or checkpoint record in its WAL names an LSN that the store lacks. Both records are written after the store has acknowledged
that LSN, so no crash, promotion or restore causes the refusal. Refusing every lost write was rejected, because redo recovers the commits that a restore would lose.

**Tests.** `primary_whose_publication_is_lost_is_refused`, and `running_primary_ahead_of_the_store_resets_and_stores_its_wal_again` for the accepted case.

**Cost.** None.
