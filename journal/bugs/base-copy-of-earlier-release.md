# The upgrade kept a base copy that could not restore the server

**Found by** an independent test by a model.

**Symptom.** The earlier release had stored a copy without a tablespace, or WAL with a gap. After the upgrade and the loss of the machine, the restore lacked rows or did not start.

**Cause.** The new release trusted that copy until the next one was due.

**Fix.** The control page has a flag that only this release's base copies set. Without it, a start renews the copy before it accepts connections, and a promotion after its first checkpoint.
The flag survives a crash, a restore and a promotion, which a test of the page's version would not.

**Test.** The two `*_release_opens_whole_and_can_then_be_restored` tests. `base_copy_of_a_release_is_restored` covers a restore before the first start.

**Cost.** The first start after the upgrade copies the local files, and a standby that is behind that copy continues from it. If the copy fails, the server warns, runs and retries.
