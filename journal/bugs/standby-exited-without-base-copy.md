# A standby exited while the store had no base copy

**Found by** an independent test by a model.

**Symptom.** A standby that was too far behind started while the primary stored its offline changes. It exited with "has no base copy".

**Cause.** In that interval the store has only the fallback copy, which a standby does not use.

**Fix.** The start waits until the store has a base copy. It then resets the server, because its lease is on the earlier state.

**Test.** `standby_that_needs_a_base_copy_waits_until_the_store_has_one`.

**Cost.** The standby holds its lease while it waits.
