# A writer that survives an override uses the LSNs of its lost successor

**State.** This is a known issue. The [design of histories](../history-identifier.md) named it, and an independent test by a model reproduced it.

**Trigger.** Writer A is paused. B attaches and writes. A majority of the disks returns to backups from before that attach, and is overridden. A continues, because the log ends with its own last record.
Its next records get B's LSNs. A read at one of them succeeds with A's state, although it should fail with `HistoryChanged`.

**Cause.** LSNs are skipped at the first attach of a history, and A needs no attach. A majority of old disks that elects a leader without an override has the same effect, because it starts no history.

**Options.**

- End the epoch at each override. Every primary would reset and every build would abort after the common override, which loses nothing.
- End it only if the writer's read lease has expired, as it must have before a successor's attach. It also expires during any outage that needs an operator, so this is the first option.
- Let a running writer skip LSNs. This is the likely fix. The node assigns consecutive LSNs in shared memory before it sends the records, so it needs a change of the node's log.
- Send the history with each read. A client that has only an LSN does not know it.

**Test.** `known_issue_a_surviving_writer_uses_the_lsns_of_its_lost_successor`.
