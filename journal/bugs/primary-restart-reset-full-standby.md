# A restart of the primary reset a standby whose disk was full

**Found by** an independent test by a model, as a regression of [the history check](standby-mixed-two-histories.md). The standby answered no query until its disk had space.

**Cause.** It replaced `pagestage/followed-run` through a temporary file at each new run of the primary.

**Fix.** The file has a fixed length, and is overwritten in place, like `required-wal`.

**Test.** The scenario `primary-restart-resets-full-standby` failed before.

**Cost.** None. The format is the same, with leading zeros.
