# A full disk stopped a standby permanently

**Found by** an independent test by a model.

**Symptom.** After one reset, the startup process failed to write a WAL segment, and the postmaster exited.

**Cause.** The postmaster treats every failure of the startup process as final. Only a failure of the service resets the server.

**Fix.** If a standby's startup process fails with `disk_full`, also in the server's own redo, it waits one second and makes the service fail. A
service that cannot start on a full disk does the same.

**Test.** A script that fills a tmpfs for ten seconds, because the Rust harness cannot mount one.

**Cost.** None.
