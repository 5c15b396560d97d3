# A base copy at the start fills the store, and the primary accepts no connection

**Found by** an independent test by a model.

**Symptom.** The store is healthy, but has less space above `replication.min_free_space` than a base copy needs. After an upgrade, or a restore with a tablespace mapping,
the primary stays at "the database system is starting up", without a warning. It cannot drop a relation, and a fast shutdown waits too. An immediate one empties the unlogged tables.

**Cause.** Those starts store a new base copy before they accept connections, and its writes wait on a full store instead of failing. From the source, so does a start
after a tablespace's move, a lowered recovery setting, `pg_resetwal` or `pg_checksums`.

**Remedy.** Add disk space, or lower `replication.min_free_space`. The start then continues. The upgrade procedure names the required space.

**Why it is open.** No fix was implemented; these were considered from the source:

- Accepting connections during the copy. Some of those starts must not acknowledge a commit before it, and the copy would still keep the store full.
- Abandoning the copy on a full store. That needs a cancellable write of the node's log, and the removal of pages that already wait in it ahead of all commits.
- Refusing the start. The copy's compressed size is unknown in advance, and a restore has already fenced the previous primary.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `base_copy_fills_store_at_start`.
