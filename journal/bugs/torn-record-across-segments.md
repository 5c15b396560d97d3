# A torn WAL record across two segments refused every start

**Found by** an independent test by a model.

**Symptom.** After a power loss, a standby failed with "the WAL ends at", although the store had the record.

**Cause.** The fetch began at the segment of the record's last page, and the tear was in the previous segment.

**Fix.** It begins at the segment of the last complete record.

**Test.** A script that zeroes half a page of a killed standby.

**Cost.** At most one more record's segments are fetched.
