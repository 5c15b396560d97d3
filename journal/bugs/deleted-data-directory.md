# Deleting a running server's data directory destroyed its copy in the store

**Found by** an independent test by a model.

**Symptom.** After `rm -rf $PGDATA`, a base copy in progress completed without most files and replaced the good one, or an empty configuration replaced the stored one.

**Cause.** Every missing file counted as one that the server had dropped.

**Fix.** Neither archive replaces its predecessor unless the server's permanent files and directories still exist. A deletion in progress may not have reached them, so a base copy first waits
for as long as it took, at most 60 s. The stored configuration also stays while `config_file`, `hba_file` or a file that they require is missing.

**Test.** `deletion_of_the_running_data_directory_leaves_the_copies_in_the_store`.

**Cost.** A renewed base copy takes effect later by that wait, also in a start that needs one.

**Limit.** Single relation files that are deleted under a running server count as dropped. No promise is broken: the store keeps a server through the loss of its machine or of a disk,
which takes a whole tablespace or [a database's directory](start-on-empty-mount-point.md). It mirrors the server's state, and is no backup against an edit of the server's files.
