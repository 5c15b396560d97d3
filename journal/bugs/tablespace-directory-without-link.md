# After a power loss, a standby took its own tablespace directory for another server's

**Found by** an independent test by a model.

**Symptom.** Every start failed with "tablespace directory is in use", if the data directory and the tablespace were on different file systems.

**Cause.** The version directory was durable without its link. The redo of a creation did not sync the link first, and that of a drop never synced the location.

**Fix.** Both are synced in that order, the drop by patch 102. A standby's refresh syncs each location before it removes a link.

**Test.** The scenario `standby-power-loss-loses-tablespace-link`.

**Cost.** Two more directory syncs per replayed creation, and one per drop.
