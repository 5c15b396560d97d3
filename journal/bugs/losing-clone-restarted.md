# The losing clone of a primary could restart over the winner

**Found by** a model that followed the [log digest](../writer-identity.md)'s new error to its consequence. A PostgreSQL server resets after `LogLost`, because after an override its redo stores the lost commits again.

**Symptom.** A machine and its clone with memory have one run identifier and one writer identity, so the loser's start was accepted. With the longer WAL, it would fence the
winner at once and continue the store's WAL with its own, which is of another history. With the shorter one it would do so once the winner had stopped.

**Cause.** A start compared the run identifier and the lengths of the two WALs, and never their contents.

**Fix.** Before it attaches, a start compares the last segment's worth of the WAL that both have, back to its redo position at most. Any difference refuses it (W5).

| Option | Result |
|---|---|
| The node writes a marker file when it gets `LogLost` | A clone that crashes before it reaches the store has no marker. The node would also have to tell a clone from an override. |
| Compare only the last page | It can be padding after a segment switch. |
| Compare all WAL since the redo position | It reads up to `max_wal_size` from the store, for each of a start's three checks. Two histories do not converge again, because records have the positions of their predecessors, transaction IDs and commit times. |

**Test.** `directory_whose_wal_differs_from_the_store_in_the_same_run_is_refused` changes one stored byte before a segment switch; the server started without the fix. No test clones a real machine.

**Cost.** A start after a crash reads up to one segment from the store three times. This was not measured.
