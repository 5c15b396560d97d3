# The end of a backup's window fell back

**Found by** the [promise audit](../promise-audit.md), which compares each `backup list` with the previous one. A window's end time fell by 9 s, so a restore would have refused a target that the list had reported.
No data was lost: the latest point had the same transactions, and the end returned with the agent's next complete round.

**Cause.** While a database is idle, a round writes only the head, which alone has the time of that round. An agent that needs several segments for one round overwrites the head after each.
Those heads had no time, because the agent had not seen the log end at their LSNs.

**Fix.** Such a head keeps the time of the last complete round, which a new agent reads from the previous head.

**Open.** Of two agents, one that was paused before it wrote its head can still replace a newer head, until the next round of either.

**Test.** `listed_end_of_an_idle_period_stays_restorable_while_the_agent_catches_up`.
