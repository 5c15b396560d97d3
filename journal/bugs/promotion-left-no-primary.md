# A promotion fenced the primary and could not complete

**Found by** an independent test by a model.

**Symptom.** No server accepted writes. The remaining WAL filled the overlay, after which the standby reset forever, or it raised `max_connections`,
after which replay paused. A full disk after the fence was logged as a refusal.

**Cause.** The fence precedes the replay of the remaining WAL, and that replay had the limits of a standby. A reset forgot the promotion.

**Fix.** A promotion is refused only before the fence, and writes its run id to the data directory before it. Any later failure of the startup process
resets the server. A start that finds its own run id in the control page removes `standby.signal`, and recovers as a primary, which needs no overlay
and checks no settings. The loser of two promotions does not find its id, and remains a standby. Rejected: replaying before the fence, because the
primary keeps writing, and a refusal would already have cancelled queries.

A restore had the same mistake: it wrote the configuration and its state after the fence. It now writes every file before, and again only if the
server has replaced an archive meanwhile. A script with a tmpfs that is 8 KiB too small tests that.

**Test.** `standbys::resets`, and `crash_at_each_step_of_a_promotion_loses_nothing`, which now requires a primary once the control page is written.

**Cost.** That path ends the standby's sessions and removes its replication slots, because crash recovery does not check them against the remaining
WAL.
