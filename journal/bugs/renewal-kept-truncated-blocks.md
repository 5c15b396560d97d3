# A renewal accepted a file from before a truncation

**Found by** the property test `copy_of_damaged_files_has_every_block_or_is_refused` in CI. It failed in 31 of 40 further runs.

**Cause.** A truncation or a drop discards what the renewal knows about the removed blocks. If the file was then replaced by an older version, those blocks counted as new ones, for which a valid checksum sufficed.
The new base copy had them, so a restore could return deleted rows.

**Options.**

- Omit the removed blocks that the WAL has not written again. A page that is written without a record would then be lost silently.
- Refuse such a block if its LSN precedes the record of the removal. This was chosen, because a wrong refusal only keeps the previous copy. The LSNs 0 and 1 (`GistBuildLSN`) belong to no record and are accepted.

**Tests.** The property test is unchanged. `file_from_before_a_truncation_or_drop_is_refused` has its minimal input.
