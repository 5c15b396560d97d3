# An overlapped build filled the store with its own obsolete extents

**Found by** an independent test by a model: a build of 128 MiB that rewrote every page aborted with `StoreFull` in an empty store of 192 MiB.

**Cause.** Holders kept every extent of a running build until its commit, also those that the writer had replaced or truncated.

**Fix.** Before each pass, the writer removes those extents from its list, and has their holders delete them (`DiscardExtents`). Sequence numbers are
not reused, so a late request deletes nothing that a manifest lists. Passes after the first prepare delete nothing, because the store may have that manifest.

**Test.** `replaced_and_truncated_extents_leave_room_for_the_rest_of_the_build`.

**Cost.** A new bulk request. A pass that replaces extents waits up to 2 s for their deletion.

**Remaining.** An unreachable holder keeps its copies until the build ends. A drain waits for the end of a build whose early extents the node
holds, because only committed extents move. That breaks no promise: a drain has no time limit, and the node receives no further extents.
