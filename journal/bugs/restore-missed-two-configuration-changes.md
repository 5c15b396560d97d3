# A restore missed two changes of the configuration

**Found by** an independent test by a model.

**Symptom.** The server's configuration changed twice, to the same size, while a restore unpacked its files. The restored server had the first version.

**Cause.** After the fence, the restore compared the archives by relation number and size. The number alternates between two values.

**Fix.** It compares the relations with their generations, of which each archive gets a new one.

**Test.** `restore_has_the_last_of_two_changes_that_precede_its_fence`.

**Cost.** None.
