# Three fixed timeouts were too short for a slow link

**Found by** an independent test by a model. At 180 kB/s, a writer resent its first batch forever. Reads on a slow link discarded responses that were still
arriving. With a round trip of 150 ms between store nodes, a node that was down at a database's creation never got its replica.

**Cause.** The appender reconnected after 5 s without an acknowledgement, and an attempt of a request ended at its deadline, although bytes were moving. The read of current
metadata before a replica's creation had 200 ms.

**Fix.** The appender's timeout doubles up to 40 s, and a prompt acknowledgement resets it. An attempt ends only after silence, and a read that is receiving pages outlasts the timeout of its call. The metadata read's timeout doubles up to 3.2 s while the group has a leader.

**Tests.** `crates/pagestage-store/tests/cluster/slow_links.rs`.

**Cost.** After repeated silence of an unchanged leader, the appender replaces a dead connection after up to 40 s instead of 5 s. A batch of 1 MiB still needs about 27 kB/s.

**Open.** One reader of 16 MiB at 500 kB/s failed in six later runs, when a frame took more than 30 s. Eight readers that share 3 MB/s also fail (`reads-fail-on-slow-link`): their attempts end after silence, and the link carries
183 to 189 MiB for 128 MiB of pages. Scaling the hedge delay by the recent read latency was not tried.
