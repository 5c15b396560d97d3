# A late read-only node's promotion overwrites a successor

Found by an independent test by a model. **Not fixed.** It loses flushed pages of a library host that reuses relation numbers. PostgreSQL does not call `replay_creation`.

**Symptom.** The host logs the creation of generation G1. A writer of a later epoch drops it, creates the number again as G2, flushes, and dies before the host logs either. No checkpoint has passed the first creation.
The store reclaims G1 after `database.retention`. A read-only node that starts after that replays G1 and is promoted. `promote` returns no number, and G1's pages replace those of G2.

**Cause.** A promotion repeats a creation that the store lacks, with a generation of its own epoch. `resolve_created_generations` therefore takes the first generation after G1 for such a repetition if it is of a later epoch and no build.
Once G1 is reclaimed, the store has nothing that distinguishes the two.

**Rejected.** Taking every later generation for a successor. A second promotion would then discard the logged pages of a repeated creation, which is the more frequent case
(`second_promotion_keeps_the_generation_that_the_first_one_created`).

**Recommended design.** The record of a repeated creation names the generation that the host logged. The store keeps that field with the relation, and returns it in `GenerationInfo`. The replayer accepts a later generation only if the field
matches. This changes the log record, the store's state and the protocol, and relations from earlier releases lack the field.

**How to avoid it.** Do not reuse a number until a checkpoint has passed its last creation. Or keep `database.retention` longer than the age of the checkpoint from which a new node replays.

**Test.** `known_issue_late_node_overwrites_successor` in `crates/pagestage/tests/api/read_only.rs` expects this failure.
