# A standby's receive position was before its replay position

**Found by** an independent test by a model, which saw it once.

**Symptom.** After `pg_switch_wal`, `pg_last_wal_receive_lsn` was lower than `pg_last_wal_replay_lsn` until further WAL arrived.

**Cause.** Replay continues at the next segment, but the store's WAL ends with the switch record.

**Fix.** Patch 76 reports the later of the two positions.

**Test.** `receive_position_is_not_before_the_replay_position_after_a_segment_switch`.

**Cost.** None.
