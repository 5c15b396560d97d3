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
| A restore point at the start, and a name for the commit | Chosen. The commit record drops the database's statistics, so it identifies itself. No format changes, and a drop that never commits restricts no target. |

If no other mark is between the start and the target, the restore ends at the start, which has the same transactions. Otherwise no state is exact, and the restore fails with both usable positions.
That makes an exception to P8 for the times inside a drop. Their states remain restorable by store LSN. A window that begins inside a drop lacks the first mark, and so restores the invalid database.

Test: `target_inside_drop_database_restores_that_database_or_names_the_targets_that_do`.

## `--target-name` chose an older restore point

With two restore points named `deploy` and the last log manifest deleted, the restore succeeded at the first one. Only the latest point was checked against the heads.
The search also continued into earlier windows, although a gap can hide the newest restore point of a name that each deployment reuses.
A name now needs the same check as the latest point, and must be in the last window. For an earlier one, the error gives its time.

Tests: `lost_manifest_does_not_select_an_older_restore_point_with_the_same_name`, and `selection_has_exactly_the_marks_up_to_its_target`, whose model had the same mistake.

## An agent stayed ready after its repository was gone

A session read the repository only at its start and at each snapshot. If the directory was emptied or unmounted, the agent created it again, wrote segments and heads, and reported a small lag, while nothing was restorable.
It now reads the commit of its snapshot before each head, which costs one request in each round.

Test: `agent_reports_no_restorable_point_after_the_loss_of_its_repository`.
