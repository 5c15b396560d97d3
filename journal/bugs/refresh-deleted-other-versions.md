# A standby's refresh deleted the tablespace files of another major version

An independent test by a model found it by reading, and a test reproduced it.

**Symptom.** A standby that continued from the base copy deleted `PG_16_*` in a tablespace's location.

**Cause.** The refresh shared the cleanup of a failed restore, which removes every `PG_*` entry. That cleanup has just checked that the location had none.

**Fix.** The refresh removes only the directory of its own version.

**Test.** `refresh_keeps_the_directory_of_another_major_version`.

**Cost.** None.
