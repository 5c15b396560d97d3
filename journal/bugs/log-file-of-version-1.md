# Damage in a log file was truncated after a kill during its creation

**Found by** an independent test by a model. A node was killed between the creation of a log file and its header. A later flipped bit in that file was taken for a
torn tail, and two overrides then lost three commits.

**Cause.** `raft-engine` recreates such a file in its format version 1, whose checksums lack the file's sequence number. The scan for intact batches found none.

**Fix.** The scan uses the plain checksum if the file's header has version 1. The engine has emptied such a file, so it has no old batches.

**Test.** The scenario `interrupted-rotation-hides-log-damage`.

**Cost.** None.
