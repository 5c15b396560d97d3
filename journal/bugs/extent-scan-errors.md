# One failed scan hid an extent file until a restart

**Found by** an independent test by a model. Clients used up the descriptors of restarting nodes for 3 s, and committed relations
stayed unreadable although every file was intact.

**Cause.** A build's files were scanned once, and an error was only logged. A failed read of a header was taken for a hole.

**Fix.** A file stays listed until a scan of it completes, and the reclamation thread repeats the scan in each round. What a
failed scan did find is served meanwhile. The file remembers those offsets, because a second insertion of an extent would punch a
hole in the live copy. Its size counts as stored, so a draining node is not drained. After a failed fsync, the file's last extent
counts as damaged, whatever a later fsync reports.

The same mistake made a copy stay damaged after one failed read if no other holder answered. A repair now checks the local copy first.

**Test.** `extents_are_found_once_their_scan_succeeds`.

**Cost.** A permanently unreadable file is tried once per `bulk.maintenance_interval`, and keeps its node from finishing a drain
until its build is reclaimed. Such a node can be stopped and removed.
