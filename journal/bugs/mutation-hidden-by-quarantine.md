# The quarantine hid the mutation that skips the log's fsync

**Found by** CI. `checker_detects_an_acknowledgement_before_fsync` reported Liveness and Linearizability instead of P1 or P5. It failed in 12 of 12 further runs on a loaded machine.

**Cause.** The metadata group saves its state at each entry. Under the mutation, a power loss left that state ahead of every log. Since the [histories](../history-identifier.md), such a group waits for an override, which is right.
No writer could attach then, and the schedule relied on a writer's next commit to show that LSNs had gone backwards. The store was correct, and the schedule was wrong.

**Options.**

- Accept Linearizability too. That weakens the test.
- Let the mutation sync the metadata group's writes. All groups share one log file, so an election of that group just before the power loss would leave nothing to lose.
- Look up a relation at its acknowledged LSN after the power loss, which needs no writer. This was chosen. The schedule for a failed read in the recovery already did that, and both now share the code.

The mutation also syncs each database's writes until its first command. It used to stop at the first command of any database, which could leave another one without any log, and so without answers.

**Test.** The expected properties, the timeouts and the load are unchanged. The test passed in 14 of 14 runs.
