# A builder's worker outlived its postmaster

**Found by** the [promise audit](../promise-audit.md), whose check of the builders' directories found the files of a job that had ended two minutes earlier.
A directed run then reproduced it in three of four kills of a job's postmaster.

**Symptom.** SIGKILL ended the postmaster of a job, as the kernel does when a builder is out of memory. The job's worker then used a whole core without end, and the job's files stayed.

**Cause.** A child of PostgreSQL notices the death of its postmaster only while it waits on a latch. The worker waits on a channel, and expects the service process to stop the server, but that process had exited.
The builder deletes a job's files after the last process has closed the server's log, so it waited too.

**Fix.** Each child of a builder's postmaster asks the kernel for SIGQUIT at the death of its parent. A check in the worker's wait would not have covered a paused upload, or a parallel worker that waits for the lock of a dead process.

**Test.** `processes_and_files_of_a_job_end_with_its_killed_postmaster`.
