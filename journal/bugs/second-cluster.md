# Empty disks founded a second cluster or log

Found by independent tests by models. Three founders that returned with empty disks, after the loss of a zone, a retirement or a
boot with unmounted devices, founded a second cluster with the same id. It acknowledged commits, and other nodes deleted real extents on its word.

**Cause.** Empty voters released each other from quarantine. A placement also kept `founders` until its first move, so empty replicas founded an old database again.

**Fix.**

- Only `cluster bootstrap` founds a cluster. The permission is in the memory of the process that received it, so no disk, backup or configuration file brings it back.
  `cluster up` sends it until the directory's first node has served.
- Against a mistaken repetition, a founder still needs an answer from every node in its `members`, and waits two election timeouts for other members, which keep sending it
  reports after its retirement. Any sign of a committed entry is remembered and passed on.
- A majority of empty voters releases nobody. An override needs a log on some voter, and founds nothing.
- Before a database's first attach, its leader removes the replicas that have an entry from `founders`, through the metadata group. They are a majority, and start without a log on an empty
  disk. Clearing all of `founders` then would stall a group whose third replica was never created and whose second disk is lost.
- A snapshot from an earlier term is refused before it changes the state machine.

| Rejected | Why |
|---|---|
| Founding by itself, after asking `members` | The first fix. Founders that list only each other and are cut off have the same disks, files and messages as a new cluster. |
| A random founding id in all messages | It protects the first cluster's data, but a new client still commits to the second. |
| A flag, a key or a token file | It stays in the unit, or is copied to a replacement machine. |
| A marker beside the configuration | It is lost with the machine, and the directory can be read-only. |

**Tests.** `crates/pagestage-store/tests/cluster/empty_disks.rs`, and `up_founds_no_second_cluster_on_empty_disks`.

**Cost.** A new cluster that `cluster up` did not create needs one more command, and all its `members`. A database's first attach takes one more metadata commit. After the loss of two of a group's three disks,
recovery from the third needs an override. A retired founder gets a connection attempt with every report.

An operator who runs `bootstrap` on empty founders that are cut off gets a new cluster, as the command says. That breaks no promise.
