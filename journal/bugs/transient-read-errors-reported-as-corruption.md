# Transient I/O errors on all replicas were reported as corruption

**Found by** the seeded fault runs, seeds 584 and 607. A read failed with "stored data is corrupt: ... Input/output error" (P5).

**Cause.** A store node answered `Corrupt` both for a wrong hash and for a failed `read`. The client gives up once each copy has answered `Corrupt`, so one EIO on each
of three nodes failed a read of intact pages. Extents had the same bug as logged pages.

**Options.**

- Repeat the `read` on the node a few times. That only moves the limit.
- Answer `Unavailable`. Only the leader serves a read of the latest state, so a leader with a failing disk would stall those reads, which used to fail over.
- A new error, `ReadFailed`. This was chosen. The client bypasses the copy as it does a corrupt one, and reads page by page if each copy fails. The read of one page then retries
  until its timeout. The node still queues the copy for repair.

A page whose three copies stay unreadable now makes its reader wait, as an unreachable store does. The timeout's error names the I/O error.

**Test.** `read_of_logged_pages_outlasts_io_errors_on_all_replicas`, `read_of_an_extent_outlasts_io_errors_on_all_holders` and
`latest_read_fails_over_from_a_leader_whose_disk_stays_unreadable`. The checker permits `ReadFailed` only where it permits `Corrupt`: in a read from one given replica.
