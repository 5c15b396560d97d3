# A drain never ended while an unrelated member was dead

**Found by** an independent test by a model. With six members, one of them dead, the drain of a metadata voter did not end.

**Cause.** The dead member counted as a possible fifth voter, so the group kept the draining one until that member could replace it.

**Fix.** The group shrinks to three voters in that case, as it does when the dead member is removed. It grows again when that member returns.
A second test found the same wait for a member whose disk stays full, which now counts like a dead one.

**Test.** `a_metadata_voter_is_drained_although_its_only_replacement_is_lost`, and the scenario `drain-waits-for-full-bystander`.

**Cost.** None beyond the three voters.
