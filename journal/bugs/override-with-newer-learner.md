# An override discarded a database that a surviving node had

**Found by** an independent test by a model. A database was created while one metadata voter was down, and the other two lost their disks. After the override, the database did not exist,
and the fourth node deleted its complete replica.

**Cause.** The override elected the stale voter. The fourth node had the newest metadata, but only as a learner, whose log did not count.

**Fix.** If a majority of the voters has empty disks, an overridden voter also requires the learners' logs, and a learner with a newer log than all voters campaigns.
Its own vote does not count, so the election is as safe as any other. The empty voters stay isolated until an override. Refusing the override was rejected, because it leaves no way to recover.

**Test.** `an_override_keeps_the_database_that_only_a_metadata_learner_knows`.

**Cost.** None.
