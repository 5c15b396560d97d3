# An override vouched for a partly rebuilt log

**Found by** a review by a model. A test of one replica then showed the accepted override. It does not go on to a lost commit.

**Cause.** An override was refused only while the log was empty. A replica that had lost its log, and had received a part of it again when its leader failed, was released without
entries that it had acknowledged. Its disk was the one with which it had stopped, so the operator could not tell.

**Fix.** A replica that leaves isolation without a log stores the position that it must reach, with its first entries. Before that position, an override needs an answer from every voter, as for an empty log.
The record needs no deletion, because every later leader's entry is past it.

**Test.** `an_override_refuses_a_partly_rebuilt_log`.

**Cost.** One more key in each log write of such a replica. Its group waits until the silent voter starts, if necessary with an empty disk. A rebuild that an earlier release began has no record.
