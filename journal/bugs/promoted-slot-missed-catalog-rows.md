# A standby's logical slot omitted changes after a promotion

**Found by** an independent test by a model.

**Symptom.** A slot had 100 insertions to decode, and their table then left its publication. After the promotion, the valid slot decoded none. After a `TRUNCATE`, decoding failed.

**Cause.** The primary knows nothing of the slot, and marked the index entry of the dead catalog row as `LP_DEAD`. That hint has no WAL record, and reached the
standby in a page of the store. Scans ignore it only during recovery, and the promotion cancelled old snapshots but not the slots.

**Fix.** Patch 0125: with `wal_level = logical`, no scan or uniqueness check sets that hint in an index of a catalog. Its entries are removed only with a WAL record that conflicts with the slots.
Rejected: invalidating the slots at a promotion, which would end nearly all of them; and ignoring hints in historic scans, because insertions delete hinted entries.

**Test.** `logical_slot_keeps_its_changes_through_a_promotion`.

**Cost.** With that setting, catalog scans visit dead entries until a vacuum or a bottom-up deletion removes them. Hints of an earlier release remain, so a standby's slots from before the upgrade must be recreated.
