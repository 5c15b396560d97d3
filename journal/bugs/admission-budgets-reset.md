# Each new leader granted the budgets of a full store again

**Found by** a model's review. The spent amounts were only in the leader's memory. Three replicas could admit nine eighths of
`min_free_space` in turn, and fill the disks that must log a drop.

**Fix.** A node's periodic report has its admissions, and followers copy those of their leader, also when it returns a budget.
Logging them was rejected: it changes the format of the replicas' state.

**Test.** `the_budget_of_small_drops_stays_spent_under_a_new_leader`.

**Cost.** A change of leader no longer lets a waiting drop through. The budgets cover all databases of a node, not only those that it leads.

**Remaining.** An admission after the leader's last report is not copied, and a restart of all replicas forgets all. The disks can then fill
further. That loses no data, and a full node continues when it is given space.
