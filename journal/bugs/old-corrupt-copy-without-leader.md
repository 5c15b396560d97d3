# The deletion of a corrupt copy looked at the wrong groups

**Found by** a model's review of the code, and reproduced by the tests.

**Symptom.** A ready node deleted a day-old `*.corrupt-*` copy although its group had no leader, so it may have been the last copy of a record.
A full node kept the copy of one database because another database had no leader.

**Cause.** Readiness covers the groups that the placement puts on the node, and the placement is only the target of a move. The
[early deletion](corrupt-copy-blocks-rebuild.md) waited for every group instead.

**Fix.** Both deletions have one rule: the metadata group and the copy's own group have reachable leaders. A corrupt Raft log can hold the
entries of any group, and the node cannot read which, so its copy waits for all.

**Tests.** `a_ready_node_keeps_an_old_corrupt_copy_of_a_group_without_a_leader`, `a_full_node_deletes_a_corrupt_copy_although_another_group_has_no_leader`.

**Cost.** A copy can stay longer than a day.
