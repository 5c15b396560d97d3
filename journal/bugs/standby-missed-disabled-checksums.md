# A running standby missed `pg_checksums --disable`

**Found by** an independent test by a model.

**Symptom.** The standby failed with "invalid page". Its promotion was accepted, and left the tables unreadable, also after a restore.

**Cause.** It compared the checksum state only at its start, and the WAL did not show the change.

**Fix.** Every start logs a `CHECKSUMS` record before it accepts connections. A recovery that has checksums and meets one without them disables its
own (patch 75), first in the control file. Disabling changes no page, so this needs no reset. Rejected: comparing with the base copy in the control
page, which is absent during that start, and which a promotion would have to compare before and after its fence.

**Test.** `running_standby_follows_pg_checksums_disable`.

**Cost.** One more WAL record type, which earlier releases cannot replay. `SHOW data_checksums` changes only at the standby's next start.
