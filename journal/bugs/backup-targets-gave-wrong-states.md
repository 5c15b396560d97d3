# Restores that succeeded with a wrong state, and an agent without a repository

A review of the continuous backups against K1 and K2 found three faults. The first two were then reproduced with the commands of the guide.

## A target before the commit of `DROP DATABASE` lacked the database

The guide says that the position at which `pg_waldump` shows a commit excludes that commit. With an agent at `--interval 300ms` and a drop of 0.6 s, that restore succeeded, and the copy said `cannot connect to invalid database`.
The statement marks its row invalid in place, runs a checkpoint and drops the relations, all before its commit. A restore ends at any observed point or other commit before its target, and those can be inside the statement.
The existing test ran the agent only before and after the drop, on an idle server.

| Option | Why it lost or won |
|---|---|
| Never end at an observed point | It loses changes without a commit, such as those of the configuration, and does nothing for a busy server. |
| Keep the relations, and remove the drop from the WAL | The statement discards dirty buffers and then completes a checkpoint, so redo would have to start earlier, and later images of the `pg_database` page would need edits too. |
| Decode the in-place update | With a full-page image the record has no tuple, and `VACUUM` updates the same catalog in place. |
| Keep the open drops in the agent's scan | It changes the format of every manifest, and needs rules for aborts and crashes. |
| Log a second record at the end | Before the commit it leaves other commits between the two. After the commit it may never reach the store. |
| A restore point at the start, and a name for the commit | Chosen at first. The commit record drops the database's statistics, so it identifies itself. No format changes, and a drop that never commits restricts no target. |

That fix (569b4c59) ended the restore at the start if no other mark was in between, and otherwise failed with both usable positions. It broke P8 for the times inside a drop,
and had three exceptions of its own: a window that begins inside the statement, the latest point and a store LSN all still gave the invalid database.

The wrong guess was that the invalid database is a wrong state. The source has exactly that row in `pg_database` at that time, and so has stock recovery to the same target. The statement takes effect at its in-place update, not at its commit.
The special cases are therefore gone, with the decoding of the commit record: every point restores to a state that the source had. The restore point at the start stays, because it gives the user the last whole state by name.
Completing the drop at the copy's first start was rejected, because it needs a session in some database, and would also remove a database that a cancelled drop has left invalid in the source.

Test: `every_point_inside_drop_database_restores_the_state_of_the_source`, which also has a window that begins inside the statement.

## An LSN selected a lost history, or no record

After an override, the new history writes other records at the lost WAL positions. A position that no window of the new history had was looked up in the old one, and the restore returned the lost commits without notice.
A store LSN in a gap that an attach had skipped gave the state before the gap, although only a lost record can have it. The repository knew neither the forks nor the gaps.

The agent now stores both, and a restore follows one history (K8). A plain refusal would have broken P8, so `--source-history` selects the old one. A time needs no option, because it is that of only one history.
The gaps are in the segments and not beside the forks, because a paused agent could overwrite a growing list with an older one.

Tests: `lsn_that_an_override_has_lost_is_restored_only_with_its_history`, `lsn_that_an_attach_has_skipped_is_refused` and `target_is_accepted_exactly_up_to_the_fork`.

## `--target-name` chose an older restore point

With two restore points named `deploy` and the last log manifest deleted, the restore succeeded at the first one. Only the latest point was checked against the heads.
The search also continued into earlier windows, although a gap can hide the newest restore point of a name that each deployment reuses.
A name now needs the same check as the latest point, and must be in the last window. For an earlier one, the error gives its time.

Tests: `lost_manifest_does_not_select_an_older_restore_point_with_the_same_name`, and `selection_has_exactly_the_marks_up_to_its_target`, whose model had the same mistake.

## An agent stayed ready after its repository was gone

A session read the repository only at its start and at each snapshot. If the directory was emptied or unmounted, the agent created it again, wrote segments and heads, and reported a small lag, while nothing was restorable.
It now reads the commit of its snapshot before each head, which costs one request in each round.

Test: `agent_reports_no_restorable_point_after_the_loss_of_its_repository`.
