# A buffer frame's version could wrap around during a read

Found by a model's review of the code; never seen in a run.

**Cause.** The version has 32 bits. A reader that was paused across an exact multiple of 2^32 changes of one frame accepted a torn copy.

**Fix.** A writer increments a second 32-bit counter at every 2^31st version, and a reader compares both. A wider version does not fit
the word that must change in one store.

**Test.** `read_across_a_wraparound_of_the_version_is_rejected`. It skips the changes that only increment the version.

**Cost.** Two more loads per hit, from the same cache line; not measured. The pool's shared memory has version 3.
