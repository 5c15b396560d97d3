# A recovery target could not stop a delayed standby

**Found by** an independent test by a model. To recover a dropped table from a delayed standby, an operator sets a recovery target before the drop, removes the delay, and restarts.
That start failed with "requested recovery stop point is before consistent recovery point".

**Cause.** Only `recovery_min_apply_delay` made a start [continue from its replayed position](restart-ignored-apply-delay.md). Without it, the start leased the store's latest LSN, whose pages
need all WAL, and gave up the lease of the earlier state.

| Option | Verdict |
|---|---|
| Tell the operator to keep the delay | The target is then reached only when the delay has passed, and the usual procedure still destroys the state. |
| Always continue from a lease that exists | A standby that has reached its target would release the lease, and its next restart would fail in the same way. |
| Treat a recovery target like a delay | Chosen. Both keep replay from WAL that exists, so both hold the lease. |

**Test.** `recovery_target_replaces_the_delay_and_stops_before_a_delayed_commit`.
