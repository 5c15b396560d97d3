# A promoted standby refused `CREATE TABLESPACE`

**Found by** an independent test by a model, in an unreleased fix, and by the differential test. The statement failed until the first base copy after the promotion.

**Cause.** The check for a tablespace that was moved by its link took a standby's `--tablespace-mapping` for such a move.

**Fix.** The check is skipped while the server has a mapping, which already makes it renew the base copy.

**Test.** The scenario `promotion-refuses-new-tablespace`.

**Cost.** Until that base copy, a server with a mapping does not refuse the reuse of a moved tablespace's location.
