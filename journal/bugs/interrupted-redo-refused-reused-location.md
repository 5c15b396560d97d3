# An interrupted redo made the next start refuse a tablespace

**Found by** an independent test by a model, in the fix for [empty mount points](start-on-empty-mount-point.md).

**Symptom.** The pending WAL created and dropped a tablespace, and created another at that location. After a stop during redo, every start reported the second one's disk as missing.

**Cause.** The redo of the drop removes the version directory that both links share, and only the redo of the second creation brings it back.

**Fix.** That redo first creates `pagestage-incomplete` in the location, which shows that the disk is mounted. The end of recovery removes the file.

**Test.** `start_continues_a_redo_that_has_emptied_a_reused_location`, which also checks that an empty mount point is still refused.

**Cost.** One sync per such drop in redo.
