# Journal

Each file here records one design decision: the problem, the options that were tried with their numbers, and the reason for the choice.
A file describes the project as it was at that time. [The manual](../README.md#documentation) describes the present.

[bugs/](bugs) has one report per bug, with its symptom, its cause, the fix and the test. The files are named after the symptom,
so `git grep -l WORD journal/bugs` finds the reports on a subject. [Known issues](../docs/known-issues.md) links to those that are still open.

## Staging and the compute node

- [Who changes the catalog in shared memory, and how page locks and hashes work](compute-node-shared-state.md)
- [Locks and fences whose owner can be killed](locks-that-survive-sigkill.md)
- [How an eviction, an open segment and a deletion are ordered](eviction-handles-and-unlink.md)
- [One budget for a process's file descriptors](descriptor-budget.md)
- [The node's log in shared memory](node-log.md)
- [Commits beside a load, and where a loaded byte goes](log-pipeline.md)
- [A buffer pool whose users can be killed](buffer-pool.md)
- [Buffered, direct or mapped staging files](staging-io.md)
- [Reserving and returning staging space](staging-backlog.md)
- [The local page cache](page-cache.md)
- [Keeping the cache warm through a rebuild](warm-rebuilds.md)
- [Keeping the cache across a restart](saved-page-cache.md)
- [Imports and exports at disk speed](import-and-export.md)

## Publishing

- [How extents are uploaded and stored](extent-storage.md)
- [The compression of extents](extent-codec.md)
- [A codec that knows the page layout](layout-codec.md)
- [Reading an extent in one round trip](extent-reads.md)
- [How extents get their redundancy](replication-scheme.md)
- [Uploading while the build runs](overlapped-upload.md)
- [Where a 1 MiB build spends its time](small-builds.md)

## Pacing

- [Credits that follow foreground latency](adaptive-credits.md)
- [Keeping the nightly workload within the latency bound](foreground-bound.md)
- [One scheduler for all background work](one-scheduler.md)
- [Windows instead of a latency controller](isolation.md)
- [What a store node does under overload](overload.md)
- [The Raft log on its own device](log-device.md)

## The store

- [Dropping a database](database-drop.md)
- [One blocking transport for clients and servers](blocking-transport.md)
- [Idle connections without threads](connections.md)
- [Idle work that does not grow with the data](idle-work.md)
- [A replica's catalog and logged pages](database-catalog.md)
- [Rewriting cold pages as extents](cold-pages.md)
- [The fixed cost of a commit](commit-path.md)
- [Drops on a full store](full-store.md)
- [Reserving space before accepting work](space-reservations.md)
- [Reader leases](reader-leases.md)
- [Running a cluster on one machine](local-cluster.md)

## Consensus and fencing

- [Driving many Raft groups](multi-raft.md)
- [Failover in under 200 ms](fast-failover.md)
- [Slow disks block attaches and elections](bugs/slow-disks-block-elections.md)
- [Catching up beside a fast writer](catch-up.md)
- [Restarting with a disk that may be old](restart-quarantine.md)
- [Naming the history that an override starts](history-identifier.md)
- [Running consensus under deterministic simulation](consensus-simulation.md)
- [Surviving a dead zone plus a crash with even voter counts](even-voter-counts.md)
- [Surviving the loss of a zone](zones.md)
- [Keeping a replaced writer from giving stale answers](read-lease.md)
- [Identifying a writer and its log](writer-identity.md)

## PostgreSQL

- [Putting everything into the store by default](init-command.md)
- [The nightly job](nightly-job.md)
- [Where PostgreSQL is patched](postgres-hooks.md)
- [Layers, phases and start plans in the extension](extension-layers.md)
- [From 95 numbered patches to a series](patch-series.md), with a table of the old numbers
- [Building a complete server, and its packages](complete-server-build.md)
- [Tying visibility in the store to a transaction](postgres-visibility.md)
- [The WAL and a base copy in the store](wal-in-the-store.md)
- [Stamps, and verified base copies](bugs/base-copy-trusted-local-files.md)
- [Standbys on shared pages](standbys.md)
- [A standby's feedback through the store](standby-feedback.md)
- [A former primary's rejoin, and Patroni](rejoin-and-patroni.md)
- [Base backups, and staged moves of indexes](physical-backups.md)
- [Continuous backups, and restores to any point in time](continuous-backups.md)
- [Restores that succeeded with a wrong state, and an agent without a repository](bugs/backup-targets-gave-wrong-states.md)
- [A standby shut down instead of resetting after the loss of its lease](bugs/standby-stopped-after-lost-lease.md)
- [A WAL archive that an unpatched server can replay](bugs/wal-archive-did-not-restore.md)
- [Outdated data directories, file-level tools and cancellation](postgres-safety.md)
- [The speed of scans and builds](postgres-speed.md)
- [Reads that miss every cache](postgres-misses.md)
- [Parallel GiST builds without a sort or picksplit](parallel-gist-builds.md)
- [B-tree builds by key ranges](parallel-btree-builds.md)
- [Validating a concurrent build from a log](validation-from-a-log.md)
- [Building indexes on other machines](builders.md)
- [An independent test of the insertion log, the parallel GiST build and the layout codec](rebuild-review.md)
- [Admitting a build by an estimate of its size](build-admission.md)
- [The fixed cost of a small build](small-builds.md)

## Testing

- [The history checker, and what the fault runs found](fault-runs.md)
- [The differential test against PostgreSQL](differential-test.md)
- [The scenarios as one pytest package](scenarios-as-pytest-package.md)
- [Keeping fault points out of the shipped programs](fault-injection-feature.md)
- [The duration of CI](ci-duration.md)

## Measurements

- [Where the time goes when 40 servers rebuild their indexes](where-the-night-goes.md)
- [The first roofline and baseline](baseline.md)
- [How the latency bound is measured](paired-method.md)
- [Disk, memory and descriptors over ten cycles](resource-growth.md)
- [A 150 GB index and 40 compute nodes on one machine](one-machine-scale.md)
- [Scale-out on separate machines](scale-out.md)
- [What the fixes since d935cb3 cost](cost-of-the-fixes.md)
- [The runs behind the manual's figures, and the bottleneck of each missed target](final-figures.md)
- [Benchmarks of earlier commits](earlier-benchmarks.md)
- [Publish modes of earlier commits](earlier-publish-modes.md)
- [Scaling runs of earlier commits](earlier-scaling-runs.md)

## Reviews and audits by models

- [Each promise, and the evidence for it](promise-audit.md)
- [Earlier audits of the promises](earlier-promise-audits.md)
- [The compute side, and fuzzing](compute-review.md)
- [The store](store-review.md)
- [PostgreSQL's source](postgres-source-audit.md)
- [The faults of release b8b6a62, and their tests](release-faults.md)
- [Limits that were checked against the promises](reviewed-limits.md)
- [Relaxed and missing checks of the store and the library](reviewed-store-checks.md)
- [Relaxed checks of the PostgreSQL tests](reviewed-postgres-checks.md)
- [Leads in the PostgreSQL integration that break no promise](reviewed-postgres-leads.md)
