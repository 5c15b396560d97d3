# Empty disks founded a second cluster or log

Found by independent tests by models. Three founders that returned with empty disks, after the loss of a zone, a retirement or a
boot with unmounted devices, founded a second cluster with the same id. It acknowledged commits, and other nodes deleted real extents on its word.

**Cause.** Empty voters released each other from quarantine. Founders without a zone asked only each other, nobody contacted retired
founders, and a placement kept `founders` until its first move, so empty replicas founded an old database again.

**Fix.**

- A founder founds only after every node in its `members` has answered, and after two election timeouts in which members that it does not list can reach it.
- Nodes keep sending reports to the founders of their own `members`, also after a retirement.
- Any sign of a committed entry is remembered and passed on. The founder's log then counts as empty.
- A majority of empty voters releases nobody. An override needs a log on some voter.
- The metadata leader clears `founders` once every replica has an entry. Clearing it earlier would stall a group whose
  third replica was never created and whose second disk is then lost.
- A snapshot from an earlier term is refused before it changes the state machine.

Explicit founding would also cover a partition, but breaks every existing configuration. A founding id would not protect new clients.

**Tests.** `crates/pagestage-store/tests/cluster/empty_disks.rs`.

**Cost.** A new cluster starts two election timeouts (1.2 s) later, and needs all its `members`. After the loss of two of a group's three disks, recovery from the third
needs an override. A retired founder gets a connection attempt with every report.

**Remaining.** Founders that list only each other, lose their disks together and are cut off from all other members still found a cluster. A database is founded
again if all its disks are lost before `founders` is cleared, which takes a report interval.
