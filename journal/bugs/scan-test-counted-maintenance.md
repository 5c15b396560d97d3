# The test of unpaced scans counted a node's maintenance

**Found by** a CI run on a loaded machine. `only_a_paced_scan_takes_credits` saw 96 granted bytes where it expected none.

**Cause.** The counter has the credits of all background work. A scan takes at least 512 KiB at a time, so these were the node's own, such as for a snapshot or a compaction. A review by a model got 93 bytes from a node that had missed the import.

**Fix.** The test requires less than one scan's grant after the unpaced commands, and at least one more after the paced one. The repair of missing extent copies could still exceed that limit; that has not been seen in the test.

**Cost.** None. The store is unchanged.
