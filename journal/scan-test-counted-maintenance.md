# The test of unpaced scans counted a node's maintenance

**Found by** a CI run on a loaded machine. `only_a_paced_scan_takes_credits` saw 96 granted bytes where it expected none.

**Cause.** The counter has the credits of all background work. A scan takes at least 512 KiB at a time, so these were the node's own, such as for a snapshot or a compaction. Which one was not established.

**Fix.** The test requires less than one scan's grant after the unpaced commands, and at least one more after the paced one.

**Cost.** None. The store is unchanged.
