# An override left a stale witness record

Found by an independent test by a model. A node shut down cleanly, and its witness was cut off. The operator overrode the quarantine, and the node committed with the third one. It then lost its disk. The witness
took that incarnation for the first after the shutdown, released it at the old position, and the two elected a leader without the commits.

**Cause.** A record is safe because every way out of isolation involves the witness. The override does not.

**Fix.** A record expires five times `node_timeout` after its offer. The replica writes its witness and that lifetime to its log before it sends its final state. An override is refused until the witness has answered
this incarnation, or the process has run for the lifetime plus 10%.

Accepting a record only if the local log reaches it covers an empty disk, but not a backup from the shutdown. The witness and that backup have the same state as in a plain restart, so only time can separate the cases.

**Tests.** `crates/pagestage-store/tests/cluster/recovery/overrides.rs`.

**Cost.** Beside a dead node, a clean restart that takes over 10 minutes needs an override, which then applies at once. With a silent witness, the override waits 11 minutes. A shutdown and the next start each take one more log write.
