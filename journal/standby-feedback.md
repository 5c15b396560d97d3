# A standby's feedback through the store

## Problem

`hot_standby_feedback = on` was accepted and ignored, because a standby has no connection to the primary. In a trial by a model, a query of 60 s on a table
that nobody changed was cancelled after 31 s: a snapshot conflict is per database, not per table. The primary could not list its standbys either.

## How the horizon travels

These were compared by reasoning; only the last row was built.

| Option | Consequence |
|---|---|
| A replication connection that only sends feedback | Each standby needs the primary's address and a password, and must follow each failover. |
| A report in the leader's memory, like a builder's poll | After an election, the primary cannot tell a standby without feedback from one that has yet to report. If it restarts then, it must either prune or hold every row back for 60 s. |
| **A report on the reader lease, logged with the lease's advances** | The primary has no state: the horizon is the minimum over the list. It costs up to two small log entries a second for all standbys together. |

A logged report is up to half a second old. That is safe, because a standby's horizon only advances. Only a setting that was turned on in that half second can be missed, until the next report.

## How the primary holds it

A WAL sender without a slot puts the older of both horizons into its own `xmin`. The service could have done so without a patch, but a lagging logical slot on a standby
would then have stopped the vacuum of every table. A hidden physical slot would have counted against `max_replication_slots`, made builds copy their indexes into the WAL, and been dropped by Patroni.
The patch therefore adds two fields beside those of the slots. Logical decoding's safe horizon does not use them, because a first report can be older than rows that are already gone.

The startup process installs the horizons before the first transaction, at a start and at a promotion. That is more than stock PostgreSQL does without a slot, and more than it does with one after a failover.

## Lag

`now() - pg_last_xact_replay_timestamp()` grows on an idle primary. The standby instead remembers when it received the WAL that it has not replayed, and the primary adds
the age of the report while that standby is behind. No two machines' clocks are compared.

## What it does not cover

A clean stop releases the lease, so a standby's logical slot is unprotected until that standby runs again. Stock PostgreSQL needs `primary_slot_name` for that, and then has no expiry.
