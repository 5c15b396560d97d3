# A `DELETE` trigger grew a database over its quota

**Found by** an independent test by a model.

**Symptom.** At the quota, each deleted row's trigger inserted 4 MB. An `INSERT` in the `WITH` clause of a `DELETE` passed in the same way.

**Cause.** Nested statements have the demands of the outermost one, so that a trigger does not make a deletion fail on a full store. The quota used the same rule.

**Fix.** A deletion itself adds no block, so each extension during one now fails at the quota. The actions of foreign keys are exempt: `ON DELETE SET NULL` can extend a table, but only by one version of each referencing row.
Refusing the trigger's `INSERT` at its start was rejected, because it would also fail if its row fits into an existing block.

**Test.** `quota_refuses_the_growth_by_a_trigger_but_no_deletion`.

**Cost.** At the quota, a deletion fails if its audit trigger needs a block. Drops and truncations still work, with their triggers.
