# A snapshot that was imported during a recovery conflict missed rows

**Found by** an independent test by a model.

**Symptom.** While replay waited for an exporter, another session imported its snapshot, and later counted 950 of 1,000 rows.

**Cause.** Replay searched for conflicting transactions once, assuming that every later snapshot is newer. A promotion uses the same function.

**Fix.** Patch 0220: the search marks the transactions that it finds, an importer inherits the mark, and replay repeats the search for those importers.
The mark ends with the importer's transaction; an independent test by a model found that the first version also waited for the connection's next one.
A parallel worker needs no mark, because its leader's transaction outlasts it. Rejected: repeating the search by `xmin`, which also finds new, correct snapshots;
and refusing the import, which would fail a parallel dump that can finish within the delay.

**Test.** `replay_waits_only_for_importers_of_a_conflicting_snapshot`.

**Cost.** Replay also waits for the importers, within the same `max_standby_streaming_delay`.
