# The procedure for adding zones could not be completed

**Found by** an independent test by a model. With six nodes, the wait for `cluster status` between two restarts never ended.

**Cause.** The status rightly fails while only some members have a zone, and only the next restart changes that.

**Fix.** The procedure waits for the restarted node's `/ready`, which covers its quarantine. The programs are unchanged: hiding
the problem would also hide a node that was added without a zone.

**Test.** The scenario `tests/scenarios/add-zones-blocks-rolling-restart` follows the procedure.

**Cost.** None.
