# The Raft log on its own device

## Problem

A commit's fsync waits behind extent writes on the same disk. Of the options in [one-scheduler.md](one-scheduler.md#moving-the-curve), a log on tmpfs was the only large gain.

## Design

Two devices can be absent or old independently. A node used to treat a missing log as an empty disk, and discards a log whose checkpoint is missing. After a
power loss that leaves one device unmounted on every node, either would destroy acknowledged data.

| Option | Result |
|---|---|
| A symbolic link in the data directory | No key, but a replaced data disk silently loses the separation. Not built. |
| Move the log automatically at the start | A copy between devices needs its own crash recovery. Not built. |
| **A key, a manual `mv`, and a refusal of either half alone** | A marker file also catches a removed key. |

Each device has its own identity, lock and reserve. With all three log devices filled by another program, reads continued, and a logged build resumed once they had space.

## Measurements

`slowed-store.toml` ran on five 4-core VMs with TLS, with the store's disks capped at 50 MiB/s. No second disk was available, so the separate log was on tmpfs, which is an
upper bound. The hosts stole 9 to 62% of the CPU time in the worst interval, and **every verdict was inconclusive**. Runs alternated; each value is one run.

| Index | Log | MB/s | Bystander's commit p99 ratio | Slowest request, ms |
|---|---|---|---|---|
| 128 MiB, eight pairs | Shared | 50, 47 | 1.38, 1.27 | 338, 251 |
| | Separate | 58, 38 | 1.02, 0.98 | 212, 129 |
| 2 GiB, one pair, other VMs | Shared | 57, 69, 34 | 2.41, 2.50, 4.22 | 220, 83, 386 |
| | Separate | 67, 66, 62 | 1.43, 0.48, 1.20 | 105, 150, 100 |
| 8 GiB, one pair | Shared | 52, 58 | 5.46, 1.82 | 2,061, 281 |
| | Separate | 62, 64 | 2.14, 0.51 | 396, 274 |

The separate log had the lower ratio in all seven comparisons, but ratios of 0.5 show how noisy the controls were. One further run of 8 GiB with it had 10.4, and already 6.3 before
its publish began. A p99 that is independent of the index size is therefore still not shown. Page images and their reads stay on the data device.
