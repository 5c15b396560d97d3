# A base copy had outdated `location-OID` files

**Found by** an independent test by a model.

**Symptom.** A standby with a mapping was promoted and stored its base copy. A standby restored from that copy refused every `CREATE TABLESPACE` after its own promotion, until its base copy.
A restored primary did not notice a move by link back to the first location, and a later restore gave two tablespaces one directory.

**Cause.** The server updates the files after it has stored the copy, so the copy had the new links and the previous files.

**Fix.** A restore writes the files from the copy's links, which also corrects existing copies. Rejected: omitting the files, because the first start would record a link that had been moved since the restore.

**Tests.** The scenarios `stale-location-file-hides-move` and `stale-location-file-refuses-tablespace`.

**Cost.** One small file write per tablespace in a restore.
