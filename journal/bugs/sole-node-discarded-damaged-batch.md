# A node without peers took a damaged last batch for a torn write

**Found by** a model's comparison of the code with its dependencies.

**Cause.** `raft-engine` 0.4.2 truncates the last file at its first bad batch (`TolerateTailCorruption` in `pipe_builder.rs`). [`log/append-end`](shortened-log.md) tells damage from a
torn write, but it was synced only for a new file. After a power loss, the record could be older than acknowledged batches. With peers, the quarantine restores such a batch.
A sole node started without it, and reported nothing.

**Fix.** A node whose `members` lists no peer syncs the record after each batch and before the acknowledgement. Damage to an acknowledged batch then refuses the start and leaves the log unchanged.

**Rejected.** The engine's `AbsoluteConsistency` mode would also refuse every real torn write. The second fsync on all nodes would slow every commit of a cluster that does not need it.

**Test.** `damage_to_the_last_batch_is_refused_after_a_power_loss` reverts the unsynced writes, and zeroes the log from the last imported page on.

**Cost.** One more fsync per batch on a sole node; not measured. A cluster is unchanged.
