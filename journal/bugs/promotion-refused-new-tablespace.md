# A promoted standby refused `CREATE TABLESPACE`

**Found by** an independent test by a model, in an unreleased fix, and by the differential test. The statement failed until the first base copy after the promotion.

**Cause.** The check for a tablespace that was moved by its link took a standby's `--tablespace-mapping` for such a move.

**Fix.** A server with a mapping refuses only a location at which a restore would put another tablespace.

Skipping the check was tried first. A review by a model showed that the promoted server then accepted a tablespace at a mapped
location. A restore from the previous primary's base copy gave two tablespaces that directory, and its start failed with "File exists".

**Tests.** The scenario `promotion-refuses-new-tablespace`, and `promoted_standby_refuses_only_a_mapped_location_until_its_base_copy`.

**Cost.** Such a location is refused until the first base copy after the promotion.
