# An old machine and its replacement had the same start time

**Found by** an independent test by a model. A node's clock was a day ahead at one start. Its machine was replaced and booted again. Both processes were accepted, and `cluster status` failed.

**Cause.** Each added one microsecond to the same predecessor's start time.

**Fix.** The increment is random, from 1 to 2^24 microseconds.

**Tests.** `two_successors_of_one_process_have_different_start_times`, and the scenario `equal-start-times-admit-old-machine`.

**Cost.** None.
