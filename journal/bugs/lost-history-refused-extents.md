# A replica of a lost history aborted a running writer's builds

**Symptom.** The new fault `lost_successor` failed in 6 of the first 150 schedules that were chosen for their losses: `finish` returned "has already committed or aborted" for builds that were running.

**Cause.** The node that missed the override had applied the successor's attach, so every build of the surviving writer had ended in its replica. It refused their extents with `BuildEnded`, which is final for a publish.
Reads and reclamation already distrusted a single replica. Uploads did not.

**Fix.** A node refuses an extent in that way only after a quorum has confirmed its history, as it does for reads. Otherwise the error is retryable, and the writer uses the other nodes. An accepted extent costs no round trip.

**Also found, in the fault runs themselves.** A backup was copied right after SIGSTOP. At a load of 190, the node wrote for long enough to make the copy of its log corrupt, and an override rightly does not apply to that disk. The copy now waits until every thread has stopped.
And a client that was restarted during the lost interval recorded the successor's LSN, so no client starts then.

**Afterwards.** 210 schedules passed, whose seeds were chosen because they draw one of the four faults. 159 of them had an override. Together they injected `override` 125 times, `lossy_override` 45 times,
`restore_all_disks` 53 times and `lost_successor` 47 times.

**Test.** `end_of_a_build_in_an_unconfirmed_history_is_no_final_refusal`, and seeds 42, 68 and 69 of `fault run`.
