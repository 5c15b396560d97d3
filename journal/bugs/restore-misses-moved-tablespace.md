# A restore missed the move of a tablespace

**Found by** a review by a model.

**Symptom.** The primary moved a tablespace by its link, and created another at the old location. Until the next base copy, a restored server could not start: with mappings it
refused the shared directory, and without them the redo of a database's move deleted its own source. A standby without a mapping lost that database's files likewise.

**Cause.** The WAL has no record of a move by link, and only a server with a mapping checked for a shared directory.

**Fix.** The file `pagestage/location-OID` has the location that a restore would use. A start that finds another link renews the base copy before it accepts connections. If that copy
fails, `CREATE TABLESPACE` fails until a retry succeeds. Every standby refuses a shared directory. Comparing the links with those of the base copy was rejected: it would renew the copy after each `CREATE TABLESPACE`.

**Tests.** `location_of_a_moved_tablespace_is_reused_only_after_a_base_copy`, and the scenarios `restore-shares-moved-tablespace-location`, `restore-fences-for-moved-tablespace-location` and `unmapped-standby-shares-tablespace-directory`.

**Cost.** One base copy at the start after a move, and a synced file for each tablespace.

**Limit.** A link that changes while the server runs counts only at the next start. PostgreSQL allows that change only while the server is stopped.
