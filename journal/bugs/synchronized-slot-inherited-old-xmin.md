# A synchronized slot inherited the `catalog_xmin` of another database's slot

**Found by** a model that read the code. Slot synchronization runs on a standby that has `primary_conninfo`, `primary_slot_name` and `hot_standby_feedback`, although that standby sent no feedback at the time.

**Symptom.** The synchronization read a slot's position. Before it created the local slot, the primary advanced its slot and pruned a catalog. After a promotion, the valid local slot
omitted an inserted row. The primary's slot had already passed that row.

**Cause.** That of [a standby's own slots](new-standby-slot-inherited-old-xmin.md): the inherited `catalog_xmin` had not protected the catalogs of this database.

**Fix.** Patch 0321: the local slot starts at the next transaction ID, as a standby's first slot already did, and so refuses the outdated position.

**Test.** The scenario `synchronized-slot-inherits-old-xmin`.

**Cost.** Each further synchronized slot stays temporary until the primary's slot has passed that ID.
