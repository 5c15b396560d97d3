# An export had no lease, the wrong one or an expired one

**Found by** an independent test by a model. Exports failed with reclaimed history in four cases: after an outage of 7 s at the
start, for the commit LSN of a replaced generation, for another LSN behind the horizon, and while the leader's node was at its
`bulk.quota`.

**Cause.** The command gave the lease up after 5 s, although its lookup then waited longer. Behind the horizon it leased the
latest LSN, which can be after the drop. The leader took its own lack of space for that of the store.

**Fix.** The command tries again for the lease once its lookup has reached the store, and leases the horizon. The leader ends
leases only if fewer members than an extent has copies may have space.

A store that serves reads but can log nothing still gives no lease. Its horizon cannot advance either, and an export is most
needed then.

**Test.** `crates/pagestage-cli/tests/commands/exports.rs`.

**Cost.** On such a store an export starts after 10 s instead of 5 s.
