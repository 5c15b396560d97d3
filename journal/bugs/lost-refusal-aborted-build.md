# A refusal from a lost history aborted a running build

**Found by** the seeded fault runs, seed 709. `finish` returned `BuildEnded`, and the build's outcome was "the store refused the upload" (P4).

**Cause.** The writer was paused with a request of its publish in flight. A successor attached, which ended the build, and the store refused the request.
All disks then returned to a backup from before that attach. The writer continued, read the refusal from its socket, and aborted a build that the log had as running.
A node confirms its history before it refuses, but the history can be lost while the response is in flight.

**Fix.** After `BuildEnded` for an extent or a prepare, the sender asks the leader for the build's status. It retries if the build is running or the leader does not answer.

**Test.** `refusal_that_the_log_does_not_confirm_does_not_abort_the_build` injects one such refusal at each of the two requests.
