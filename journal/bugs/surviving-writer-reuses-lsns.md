# A log used the LSNs of lost records again

**Symptom.** A read at the LSN of a lost record succeeded with a later state. The [design of histories](../history-identifier.md) named the first case, and an independent test by a model reproduced it.

1. Writer A is paused. B attaches and writes. The disks return to backups from before that attach. A continues, because the log ends with its own last record, and its next records get B's LSNs.
2. All disks of a group return to backups, and elect a leader without an override. The next attach continues at the backup's last LSN, or at 1 if the backup precedes the database.

**Cause.** Only the first attach of a new history skipped LSNs. A needs no attach, and the second case starts no history.

**Fix.** Each attach decides on its gap, from two facts that the leader puts into the log entry (R14).

- *The log may have been shortened.* Every loss needs an override or a restart of a majority. Each replica already draws a random incarnation, so the attach records the XOR of the voters' incarnations, and skips if it differs from the previous attach's.
  The leader reads them after its read barrier, in which it has heard from a majority and so from one of the restarted nodes. A new database has no previous digest, and skips too.
- *The previous writer may be running.* The attach then skips 2^40 LSNs, and the store rejects the record that would be an epoch's 2^40th. The jump is made by the successor, before anything is lost, so the survivor needs to know nothing.

The first version gave an override the same gap as a restart. An existing test then failed: its backups restart the nodes, so its lost attach had a random gap too, and lay beyond the new one. An override now has a larger gap, which passes three of those.

An override that loses nothing still resets no primary, and the path of an append gained one comparison.

The full CI then found two more effects. A gap fences a replaced writer by itself, so the mutation that disables the epoch check went undetected; it now omits the gap too.
And a restore released its lease before it wrote the control page, so a fenced primary could attach meanwhile. A release now means that the writer has stopped, and the restore holds its lease to the end.

**Options that lost.**

| Option | Why not |
|---|---|
| End the epoch at each override, or if the read lease has also expired | Every primary would reset after the common override, which loses nothing. To cover the second case, it would also have to reset after each restart of the whole store. |
| Send the history with each read | A client that has only an LSN does not know it. |
| Start a history at each restart of a majority | A history has other effects: a crashed standby returns to the base copy, and a restored server archives nothing. |
| Skip at every attach, or at the first of each term | It is simpler. But a gap has 2^44.3 LSNs on average, so a nightly import would pass 2^53, where parsers of JSON start to round, in 14 months, and a crash loop would use up all LSNs. |
| Start each epoch at the time in microseconds | Gaps cost nothing, and no chance is involved while the clocks are right. But a survivor reaches its successor's LSNs after 10^6 records for each second between the two attaches, so it needs the next option. A fixed gap for takeovers puts the LSNs ahead of the clock, and a later epoch then meets them with the ratio of its write rate to 10^6 a second, which is worse than the random gap. |
| Let a running writer skip, or grant it blocks of LSNs | This was the first guess. Any process computes an LSN from its position in shared memory without a lock, and the store finds duplicates by subtracting LSNs. Both would need a table of gaps. Attaches in quick succession would still run ahead of the clock, and need a random part. |

**What remains.**

- If a restore without an override loses an attach that followed a restart, the next attach has a gap of the same size. The two are separated by chance, as two overrides of one backup already were. A given lost LSN is used again with a probability of 2^-45 for each later record, which is 1 in 4,000 after ten days at 10,000 records a second.
  Lost records of the backup's own epoch, and those of up to three takeovers, are always skipped. So are those of up to three such attaches after an override.
- A restore without an override uses the lost epochs again, and so the lost build ids. An epoch has 32 bits, which is too few to skip at each restart. [Two users of those ids](restored-store-reuses-build-ids.md) needed their own check.
- A restore from a backup repository inherits the LSNs of its source, which closes the gaps below them.
- A machine that is cloned with its memory shares its epoch. If the records of one clone are lost, the other can use their LSNs.
- A virtual machine that returns to a snapshot with its memory has not restarted, and skips nothing.

**Tests.** In `recovery/histories.rs`: `a_writer_that_survives_an_override_*`, `a_writer_that_survives_a_restore_of_all_disks_*` and `an_attach_after_a_restore_of_all_disks_uses_no_lost_lsn`.
`database/history.rs` has property tests. The fault runs draw `restore_all_disks` and `lost_successor`, and one mutation for each gap shows that their checker finds the reuse.
