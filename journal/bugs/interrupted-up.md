# An interrupted `cluster up` left a node that no command found

**Found by** an independent test by a model. After SIGINT in the first 30 ms, a second `up` failed with "Address already in use",
and `down` did not stop the node.

**Cause.** The command recorded a node's process after starting it.

**Fix.** The node waits for one byte on its standard input, which the command sends after the record, and exits at the end of the
input. Blocking signals would not have covered SIGKILL.

**Test.** `killed_up_leaves_no_unrecorded_node`.

**Cost.** Each node starts after the fsync of its record.
