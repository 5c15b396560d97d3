# A snapshot hid the mutation that ignores histories

**Found by** CI. `checker_detects_a_replica_of_a_lost_history` failed once with "IgnoreHistory was not detected: []".

**Cause.** Under the mutation, the returning node keeps its lost entries and can append nothing. The check gives each replica 20 s to refuse the lost LSN, and the load
continues meanwhile. The cluster's log limits were 8 MiB. Once the load had written enough, the leader compacted its log and sent a snapshot, which repaired the node in time.
A fast machine therefore fails, and a loaded one passes. With limits of 2 MiB, a loaded machine gave the same message. The failed run left no logs, so its cause is inferred from that.

The other schedules had similar dependences, which were found by reading:

| Schedule | It depended on |
|---|---|
| All | Their setup completing within the 20 s of the mutated run, except for the four that wait for a read lease. |
| State recheck, fence | The load reading the lost page before it dropped or replaced the index. |
| Page cache | No write of the load overlapping the fill. |
| Log fsync | No new log file, which syncs the previous one, just before the power loss. |
| Extent syncs, old disk, replaced process | The load reading a lost relation. |
| Failed read in the recovery | The log having more than 60 reads in its last file. |
| Replaced writer | A builder of the successor choosing a relation whose flush does not wait for the held log. |
| Lost history | The paused node having applied the lost LSN, and 8 commits making the new log the longer one. |
| Gap after a restart | 16 commits passing the lost LSN. |

**Fix.** The cluster keeps its whole log. The first part of each schedule makes and records the call that shows the violation, and waits for each event that it needs, with a
timeout of 2 minutes. It has no load where the load could interfere. The earlier interleavings under load follow as a second part, and the 20 s apply only from there on.

**Test.** The expected properties are unchanged, and each schedule must still pass without its mutation.
Each of the 16 tests passed in 20 of 20 runs, on 32 cores at load averages of 100 to 700.
