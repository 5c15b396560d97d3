# A new logical slot waited for one more round of transactions

**Found by** running upstream's isolation tests of `test_decoding` with the extension. `ondisk_startup` had a different output, and `twophase_snapshot` hung. Both pass without the extension.

**Cause.** [An earlier fix](crash-invalidates-new-slot.md) made a new slot's `catalog_xmin` the next transaction ID. PostgreSQL ignores each snapshot record whose oldest running transaction precedes that horizon,
and waits for those transactions. Only then did its usual two rounds of waits begin, so the slot waited for transactions that began after it, including a prepared one. That entry had named the third wait as a cost, without seeing that it could be endless.

**Options.**

- Reverting the horizon would bring back both bugs that it fixed.
- Starting with PostgreSQL's horizon and raising it at the consistent point needs a second durable update, and leaves a standby's slot exposed in between.
- Chosen: keep the horizon, and compare it with the record's `nextXid`. The builder uses no snapshot until every transaction before that `nextXid` has ended, so it never reads a row that one of them deleted.
  A record that precedes the horizon is skipped without a wait, and a primary logs another at once.

**Tests.** `regression::contrib`, which failed in those two tests before the fix. The tests of the earlier fix are unchanged.
