# Measuring the foreground bound

## Problem

The first method compared one control interval with the worst of many later intervals, node by node. Runs without any
build reached ratios of 2.6, so no design could pass reliably, and tuning against it made the publish slow.

## Choice

Each cycle has a build interval and two build-free intervals in random order. One of the two is the control, and the other
gives the null ratio. The figure is the median of at least eight ratios, with the samples of a group of nodes pooled.

| Question | Options | Chosen, and why |
|---|---|---|
| Null run | A second run without builds; a third interval in each cycle | The third interval. It sees the same minutes of noise, and costs one interval per cycle instead of a whole run. |
| Interval of the median | Bootstrap; order statistics | Order statistics: no seed and no assumption. With eight pairs they are the second and seventh ratio, which cover 93%. |
| Aligning machines | Fixed slots on the system clock; a coordinator with a port; messages through the store | Messages through the store. Slots need a guess of the slowest build, which differs tenfold between versions, and a port needs its own TLS and firewall rule. A waiting machine adds ten lookups per second. |
| End of deferred work | A fixed time; waiting for it | At least `post_commit`, then until the staged files are gone and the store's extent bytes have stopped falling. A store that frees extents during a build-free interval makes the run inconclusive, because that would inflate the control. |
| Phase of a builder's node | That of all builds; that of its own | Its own. Otherwise another node's publish would put its unbounded write phase under the bound. |

A noisy null run makes even a bad ratio inconclusive. A figure without enough samples does not excuse another that fails.

## Known gaps

- `wait_for_cleanup` speeds deletion up, so the post-commit phase shows a faster deletion than an undisturbed node's.
- Kernel write-back of files that the node keeps is not waited for.
- A p99 of few samples is close to their maximum, which biases short publishes upwards.
- Steal time is measured on the compute machines only.

## What the first runs showed

- Unpaced `fenced` mode failed with a ratio of 14, as it must. A first run with 4 s controls and fewer writes had the same ratio but a null ratio
  of 1.18, so the workload now has 6 s controls and 24% durable writes.
- On 40 machines the calibration found a capacity of 24 requests/s per machine, against a closed-loop rate of 764: some machine had late
  requests at every rate. A tenth of the machines may now be late. That rule has not been rerun at this size.
- A peer read a message's page between its extension and its write, and got zeros.
- The disk probe was below the measured publish rate by up to 59%, and more threads did not help. The store writes from huge pages and the probe did
  not. With them the roofline rose from about 1,060 to 2,040 MB/s, so earlier fractions near 100% were about twice too high.
- A builder's node had ratios of 2 to 5 after the commit in seven of eight clusters, against 1.0 in the release. With the page cache off or large they were 1.0 to
  1.2. A cache of 32 MiB kept the start of a 512 MiB segment and freed the rest with one truncation. Adopting only whole segments gave 1.18.
- With the default cache, where all reads hit, one run on 2-core machines had a durable write ratio of 2.6 on the bystander during the publish, against 1.1 with the
  cache off. The cause was not examined.
- Rewrites of cold pages also free extents, 18 to 27 MB at a time, which made runs inconclusive until the threshold was raised.
