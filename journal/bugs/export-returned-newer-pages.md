# An export at an old LSN returned newer pages

Found by an independent test by a model.

**Symptom.** While one store node was cut off from the others, `relation export --lsn L` for an LSN behind the horizon succeeded, and wrote pages of a later write. `relation verify` did the same.

**Cause.** The command leases the horizon and reads there. It took a successful lookup at L as proof that the relation had not changed since. A lagging replica knows neither the change nor the horizon, and answers that lookup.

**Fix.** Before it reads at another LSN than L, the command asks the leader for the LSN of the relation's last change (`FindGeneration`, linearizable). It fails with `HistoryReclaimed` if that is after L.
Reading at L was rejected, because a write during the export would then make it fail.

**Test.** `export_behind_the_horizon_fails_if_a_lagging_replica_lacks_a_change` in `crates/pagestage-cli/tests/commands/exports.rs`.

**Cost.** One more request to the leader, which the lease already needs.
