# A backup continued wrongly after all store disks returned to older copies

**Found by** an independent test by a model. The agent noticed older disks only if the log lacked the last archived LSN of its history. Two cases passed that check.

## The disks were from before an override

**Symptom.** An operator saved the disks, overrode the quarantine, and later returned to the saved disks. The agent reported progress, and a restore of the latest point succeeded without any later commit.

**Cause.** The agent continued the original history, while a restore follows the newest history of the repository.

**Fix.** The agent stops if the repository has a newer history than the store. The test is `agent_refuses_a_repository_with_an_override_that_the_store_has_lost`.

## An interrupted snapshot had left ranges

**Symptom.** The first snapshot of a window was interrupted, and the disks then returned to copies from before it. The next snapshot restored to other rows than its source had.

**Cause.** A snapshot reuses any range whose LSN is after that range's last change. The log had lost and skipped the LSN of those ranges, and the changes before it.

**Fix.** A snapshot reuses no range of a skipped LSN. The test is `snapshot_reuses_no_range_of_a_lost_lsn`.

## The newest manifest was damaged

**Symptom.** The disks returned to older copies, and the repository's newest manifest was damaged. The agent reported success instead of stopping.

**Cause.** It compared the last archived LSN with the log only after it had read that manifest, and a damaged one made it begin a new window unchecked.

**Fix.** The agent takes that LSN from the objects' names. The test is `damaged_manifest_does_not_hide_that_the_store_has_lost_its_lsn`.
