# Five steps of the upgrade procedure failed as written

**Found by** an independent test by a model, which followed all nine steps from the release d935cb3, with a store, compute nodes, a primary, standbys and a subscriber. No data was lost.

| Step | Failure | Correction |
|---|---|---|
| 3 | The original arguments of `cluster init` omit added nodes, and a cluster of `cluster up` refuses the command | The latest arguments, and only after `cluster init` |
| 4 | `GRANT` fails on a standby | Only on a primary |
| 5 | A standby never receives the shutdown checkpoint, so it cannot replay "all WAL". Library hosts were not rebuilt. | A position to compare, and the rebuild |
| 8 | A recreated subscription fails on duplicate keys | Its tables are emptied first |
| 9 | [The cluster stopped](authority-replacement.md) | A new order |

**Test.** With these corrections, the same trial passed every step in two runs. It needs the old release's programs, so CI does not run it.

**Cost.** None.
