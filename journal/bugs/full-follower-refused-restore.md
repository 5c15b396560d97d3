# One full follower refused a restore

**Found by** an independent test by a model, as a regression of the refusal of a restore on a full store. With one full follower and a paused leader,
the restore reported that the store had no space, while the primary committed normally.

**Cause.** A follower answered the hedged status request, and listed its databases as full because of its own disk. A promotion makes the same request.

**Fix.** A follower lists a database only if its quorum lacks space.

**Test.** `a_follower_reports_a_database_as_full_only_if_the_quorum_is`.

**Cost.** None.

**Limit.** The first report's script can still get the refusal. A node that has not heard from the paused leader counts the full follower in the quorum, and that is
[a full store](../../docs/internals/store.md#a-full-store) until the leader returns. This explanation is from the code. The refusal precedes the fence, so the command can be repeated.
