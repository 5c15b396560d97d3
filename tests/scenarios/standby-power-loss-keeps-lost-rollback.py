"""A standby replays a ROLLBACK PREPARED that an override later loses. A power loss removes that WAL from its pg_wal.

The restored primary commits the transaction, so the standby must return its row.
With --control it is killed without the power loss. Requires root.
"""

from prepared_harness import *

run_scenario(lambda testbed: run_power_loss(testbed, "ROLLBACK PREPARED", is_promoted=False))
