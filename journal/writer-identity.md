# A writer was only an epoch number

**Found by** independent tests by models, as two bugs.

| Trigger | Effect |
|---|---|
| A primary is paused, and an override loses its attach. Its successor gets the same epoch number, and writes past its LSN. | The heartbeats of the old primary succeed, so it keeps the read lease and returns lost rows. |
| Two appenders continue one epoch from one LSN, as a machine and its clone with memory do. | The store takes the second one's record for a duplicate, acknowledges it and discards it. |

**Cause.** The store compared the epoch number and the LSN, and never the contents. The [earlier fix](bugs/writer-ahead-of-store.md) compared only the length of the log,
only after a silence of 1 s, and after it had renewed the lease.

**Fix.** Both sides chain a digest over the records of an epoch, starting from the attach token. Every acknowledgement and every answer to a heartbeat names the end of
the store's log with its digest, and counts only if that position is one of the writer's own (R1). The store refuses another token, and an append that has another digest at the log's end.

## Options

| Option | Result |
|---|---|
| The token alone | It closes the first bug only: a clone has the same token. |
| Compare a duplicate with the stored records | The store keeps their effects, and compacts the Raft log. |
| The store keeps the digest of each batch boundary since the writer's last reported durable LSN, and decides alone | This was the first design. It needs a list in the replicated state and in checkpoints, a rule to prune it, and a bound for a writer that never reports. The store also cannot know whether its log has passed the writer's submitted LSN at the time of a heartbeat's answer. |
| The store keeps one digest, and the writer compares | Chosen. The writer has its batch boundaries anyway, and a chained digest at the end covers every earlier record. The replicated state grows by 8 bytes. |
| A digest of the encoded append | It would read every page byte again, and depend on compression and on batching. |

The answer to a heartbeat can be older than an acknowledgement that another thread has received meanwhile. It is accepted if it reaches the LSN that was durable when
the heartbeat was sent, because the later acknowledgement has verified the whole prefix.

The digest follows the order of submission and ignores compression. Records can therefore be reordered before they get their LSNs, and compressed after.

## Found on the way

- `ReleaseReadLease` also named only the epoch. The replaced primary, once it stopped, would have released its successor's lease. It now carries the token,
  and a writer that has lost to a clone releases nothing.
- The test `a_full_store_acknowledges_resent_pages_that_it_has_logged` resent a different page and expected the acknowledgement, so it asserted the bug.
- A Raft log of an earlier release has appends without a digest. They keep their variant and their effect, and leave the digest at its start value. A replica that
  loads an old checkpoint sets the same value, so all replicas agree wherever their checkpoints are.

## Cost

`cargo run --release --example measure_log_digest`, on 32 cores with a load of about 40 from other work, in one run of 50 rounds:

| Work | Fastest round | Median |
|---|---|---|
| Digest of a record with 1 page | 143 ns | 177 ns |
| Digest of a record with 32 pages | 1,163 ns | 1,453 ns |
| Hash of 1 page, which a digest of the bytes would add | 470 ns | 619 ns |
| Compression of 1 page, on the writer | 20.3 µs | 35.9 µs |
| Decompression and check of 1 page, on each replica | 5.8 µs | 9.3 µs |

The writer and each replica compute the digest once. That is under 1% of the compression and under 3% of the check, and a commit takes about 1 ms.
An append grows by about 20 bytes, and an acknowledgement by 10. The extra request after a silence is gone.

**Not closed.** A clone that is cut off answers reads for one lease. Only a round trip for each statement would prevent that.

**Tests.** `paused_node_stops_if_its_successor_has_its_epoch_number_and_a_longer_log`, `a_clone_is_acknowledged_only_if_the_log_is_a_prefix_of_its_own`,
`an_idle_clone_neither_gets_nor_releases_the_read_lease` and `append_that_does_not_continue_the_log_changes_nothing`.
Each failed with a constant digest and without the comparison of tokens.
