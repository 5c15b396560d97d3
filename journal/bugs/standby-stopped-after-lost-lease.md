# A standby shut down instead of resetting after the loss of its lease

**Symptom.** In the differential schedule with seed 45013 and `--backups`, a standby was suspended just after its start until the store had reclaimed its base. When it resumed, its startup process failed with
`history at LSN N was reclaimed` in the redo of a publication, and the postmaster exited.

**Cause.** A standby resets only if its node has stopped. Page reads and the advance of the base stopped the node at such a refusal, but the three other catalog reads of the replayer returned the store's error.
They usually lose the race against the service, which notices the expiry within 2 s.

**Fix.** Every catalog read of the replayer at an LSN stops the node when the store refuses it.

**Test.** `adoption_of_a_build_after_the_loss_of_the_lease_stops_the_node`.
