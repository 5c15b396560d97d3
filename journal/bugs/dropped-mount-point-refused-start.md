# The mount point of a dropped tablespace refused a later start

**Found by** an independent test by a model.

**Symptom.** A later tablespace reused the location without a mount. The next start or crash recovery failed with "was a mount point".

**Cause.** No start removed a path from `pagestage/mount-points`.

**Fix.** A start removes a path that is outside its directories and no longer has its disk, unless a tablespace's directory is missing.

**Test.** The scenario `dropped-mount-point-refuses-later-start`.

**Cost.** That start rewrites the file.
