# An export applied the umask to a replaced file's mode

**Found by** a review by a model, and shown by a test.

**Cause.** The old mode was only passed to `open`.

**Fix.** The new file gets the old one's group, and then its permission bits. If the user may not set that group, the umask still applies, so another group gains no further access.

**Test.** `replaced_file_keeps_its_mode`.

**Cost.** None.
