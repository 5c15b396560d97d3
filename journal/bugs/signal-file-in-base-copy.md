# A signal file entered the base copy

**Found by** a review by a model. A test then showed both files in the archive; it starts no server.

**Cause.** A running primary ignores a new `standby.signal` or `recovery.signal`, and its next base copy included it. A restored primary refuses to start with either, and a standby with the second.

**Fix.** The base copy omits both. An existing copy keeps them until it is replaced; delete the file that the refused start names.

**Test.** `base_copy_omits_signal_files`.

**Cost.** None.
