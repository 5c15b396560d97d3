# A standby mixed two histories after an override

**Found by** an independent test by a model, as a regression of [the fix for a standby's slots](segment-switch-dropped-slots.md). After an override that lost WAL, a restored primary switched
a segment at the same offset as the lost history. A standby that had stopped at that switch kept a lost row and lacked a committed one. Two related leads were then reproduced:

- A power loss removed the lost records from the standby's `pg_wal`, but not a page that they had changed. The standby returned the lost row.
- A standby was paused until the new history was longer than the lost one. It replayed the new WAL after the lost one, and stopped with "too many KnownAssignedXids".

**Cause.** The standby identified its history by its last record, and a running one by the length of the store's log. Two histories can agree in both.

**Fix.** The control page lists the last 32 ended runs, each with the end of the WAL that its successor inherited. A standby saves the run that it follows before it writes that run's WAL.
A start, a promotion and the receiver at each new run check that the store has inherited that run up to the standby's position. After a power loss, that position is the minimum recovery point.
Comparing more records was rejected, because it covers neither lead.

**Tests.** The scenarios `equal-segment-switch-hides-lost-wal` and `standby-power-loss-hides-lost-wal`, and `paused_standby_resets_although_the_new_history_is_longer`, failed before.
`standby_keeps_its_slots_across_restarts_and_restores_of_the_primary` covers plain use.

**Cost.** A standby replaces one small file per run of the primary. It continues from the base copy, and so loses its slots, in three more cases:

- It has missed more than 32 runs. A start or promotion is one run, and a restore with its start is two.
- An override has lost its WAL, even if the old primary then stores that WAL again.
- A power loss has removed a segment switch in the last 264 KiB of a segment, and that was the last record of its run or of the store.

The control page keeps version 3, because its padding decodes as an empty list. A standby of an earlier release has only its last record compared at its first start.
