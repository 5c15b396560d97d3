# A standby that stopped after a segment switch lost its slots

**Found by** an independent test by a model, as a regression of [the check for lost WAL](standby-ahead-of-store.md). After one checkpoint of the primary,
the standby continued from the base copy, although the store had all WAL that it needed.

**Cause.** The standby's last record was the switch, in a segment that the store had reclaimed. The start could not compare it, and took it for lost.

**Fix.** The first record in the store must name the standby's last record as its predecessor.

**Test.** `standby_whose_last_record_is_a_reclaimed_segment_switch_keeps_its_slots`.

**Cost.** None. A standby that stops inside a record at the start of the store's WAL still continues from the base copy: the store has reclaimed a part of that record.

**Regression.** A position does not identify a history, so [the standby now also checks its run](standby-mixed-two-histories.md).
