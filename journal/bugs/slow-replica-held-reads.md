# One replica on a slow link held a read that the others could answer

**Found by** an independent test by a model, in an unreleased fix. With 30 kB/s from one replica, a read of 512 KiB took 15 to 19 s.

**Cause.** [Each arriving byte postponed](slow-link-log-and-reads.md) both the hedge and the attempt's deadline.

**Fix.** If a call's only attempt is still receiving after 3 s, the request also goes to the next replica. The attempt continues. The same reads took 0.2 to 4.1 s.

**Test.** `read_asks_another_replica_while_a_slow_response_is_arriving`.

**Cost.** If the client's own link is the slow one, a read that takes more than 3 s can be transferred once more. Eight successive readers of 128 MiB in all, on 3 MB/s, transferred 343 to 351 MiB instead of 338 to 344 MiB.
