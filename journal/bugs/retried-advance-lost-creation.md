# The retry of a failed `advance_base` made a promotion lose a relation

**Found by** a model that read the code. It affects library hosts that replay with `Replayer::create`, reuse numbers, and continue after an error of `advance_base`.

**Cause.** The call forgot the replayed drops before steps that can fail, and kept the old base. A retry took the predecessor's drop in the store for an unlogged drop of the new relation,
which the promotion then did not create.

**Fix.** The drops are forgotten after the last step that can fail.

**Test.** `creation_without_a_generation_survives_the_retry_of_a_failed_advance`.

**Cost.** None.
