# A standby that was ahead of the store showed half of a transaction

**Found by** an independent test by a model. An override after the loss of two disks lost a transaction that a standby had replayed. The standby then followed the
restored primary, and showed the transaction's changes to a local table without those in the store. Its promotion made that permanent.

**Cause.** The start compared only the store's LSN with that of the standby's creation, and then overwrote the last segment with the other history.

**Fix.** The start compares the standby's last complete record, which has a CRC and the position of its predecessor, with the store's WAL. If the store lacks it, the standby
continues from the base copy. If the store has reclaimed exactly that record, [its successor decides](segment-switch-dropped-slots.md). A running standby resets if the store's log is shorter after an outage.

**Tests.** `standby_ahead_of_the_store_continues_from_the_base_copy`, `running_standby_ahead_of_the_store_resets`.

**Cost.** A start reads one more record from the store, and a running standby sends one more request after a silence of 1 s.

**Later.** A power loss, a long pause or an equal last record [defeated these checks](standby-mixed-two-histories.md), so the standby now also checks its run.
