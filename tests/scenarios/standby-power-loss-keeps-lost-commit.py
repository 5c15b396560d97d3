"""A standby replays a COMMIT PREPARED that an override later loses. A power loss removes that WAL from its pg_wal.

The restored primary has the prepared transaction, so the standby must have it after a promotion.
With --control it is killed without the power loss. Requires root.
"""

from prepared_harness import *

run_scenario(lambda testbed: run_power_loss(testbed, "COMMIT PREPARED", is_promoted=True))
