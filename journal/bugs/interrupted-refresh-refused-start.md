# A kill or a store outage during a standby's refresh failed its starts

**Found by** an independent test by a model.

**Symptom.** After a kill between the removal of the old files and the first new database, every start failed because `base` was empty. A store outage of over 30 s had the same effect.

**Cause.** The refresh took the directory that it had emptied for a mount point. The store's timeout reached the caller as an I/O error of the archive, which is not retried.

**Fix.** The [comparison of mount points](changed-mount-points.md) replaces that check. The reader of an archive returns the store's error. The refresh's marker, which stays
until the WAL is fetched, now suffices to repeat the refresh.

**Tests.** `standby_repeats_a_refresh_that_has_only_removed_its_files`, and the scenarios `interrupted-refresh-refuses-empty-base` and `store-outage-fails-refresh`.

**Cost.** A timeout, or a kill before the WAL is fetched, repeats the whole refresh.
