# A standby's redo recreated a lost tablespace without its files

**Found by** an independent test by a model.

**Symptom.** A tablespace's disk was unmounted under a running standby, which continued and restarted without an error. After its promotion, its base copy
replaced the only one with the tablespace's older tables.

**Cause.** Starts and base copies check that the version directory exists, and redo creates the missing parents of a database's directory.

**Fix.** Redo fails if it would create the version directory below a link (patch 0087, and 0101 for `CREATE DATABASE`), so the directory stays missing and the next start is refused.
For a link that the pending WAL drops, the start creates the directory first.

**Tests.** `standby_stops_before_redo_recreates_a_lost_tablespace`, `standby_stops_before_a_new_database_recreates_a_lost_tablespace`. `redo_passes_a_dropped_tablespace_whose_link_has_outlived_its_directory` covers the exception.

**Cost.** Such a standby stops until its disk is mounted or it is restored.
