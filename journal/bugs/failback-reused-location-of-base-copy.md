# A promoted standby reused a location of another server's base copy

**Found by** an independent test by a model.

**Symptom.** After a failback, the primary created a tablespace at a path that the previous primary had used, and moved a database there. After the loss of the machine,
a restore gave two tablespaces that directory, and its start failed with "File exists".

**Cause.** A promoted standby knew the base copy's locations only from its mapping and its own start. Another server can replace the base copy later, with other locations.
Without a mapping, the promotion did not renew the base copy either.

**Fix.** A standby has the file `pagestage/foreign-base-copy` until its first base copy as a primary, which now follows each promotion. Meanwhile, `CREATE TABLESPACE` reads the
stored base copy, and refuses the location that it has for another existing tablespace. Rejected: refusing all locations, which [broke plain use](promotion-refused-new-tablespace.md) before.

**Tests.** `promoted_standby_refuses_a_location_that_only_the_base_copy_has`, and the scenario `failback-reuses-location-of-base-copy`.

**Cost.** A base copy after each promotion. Until then, each `CREATE TABLESPACE` reads the stored one, and fails in a store outage; not measured.
