# A recreated tablespace stopped a standby whose `PG_17_*` directory was a mount point

**Found by** an independent test by a model.

**Symptom.** The standby stopped with "tablespace directory ... is in use", and so did each later start.

**Cause.** The redo of the drop cannot remove a mount point. The creation then took that directory for another server's.

**Fix.** The check accepts a directory without files that is or contains one of this server's recorded mounts. It has no cost.

**Test.** The scenario `recreated-tablespace-stops-standby-with-mount`.
