# The store's tablespace was taken for a local one

**Found by** an independent test by a model.

**Symptom.** With a damaged or missing `pagestage/tablespace`, redo wrote to local files, queries missed rows, and the next checkpoint made the loss permanent. A restore lacked
that file if `$PGDATA/pagestage` was a staging directory.

**Cause.** Nothing compared the file with the link `smgr_tablespace`. A base copy omitted everything in a staging or log directory.

**Fix.** A start is refused if the two disagree, unless the pending WAL sets both. If one of the server's directories is a staging directory, the copy omits only its segment files.

**Tests.** `damaged_or_missing_tablespace_file_is_refused`, `unusual_layout_of_the_data_directory_is_restored`.

**Cost.** None measured.
