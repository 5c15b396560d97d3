# Another path to a directory bypassed the location check after a promotion

**Found by** an independent test by a model.

**Symptom.** Before its first base copy, a promoted standby accepted `CREATE TABLESPACE` at the previous primary's location if the path had `..`. A restore gave two tablespaces one directory.

**Cause.** The check compared the statement's text with the stored locations.

**Fix.** It removes `.` and `..` as PostgreSQL does before it logs the location, and also compares the paths with their symbolic links resolved on this machine.

**Test.** The scenario `parent-component-bypasses-location-check`, with `..` and with a symbolic link.

**Cost.** Until that base copy, `CREATE TABLESPACE` resolves each stored location.
