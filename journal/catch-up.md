# Catch-up

## Problem

At 190 MiB/s of writes, a replica that was away for 4 s took four snapshots and caught up only when the writes stopped. Each snapshot
had the whole database, went at a fixed rate, and outlasted the log that was kept for it.

## Decision

A larger log alone only moves the limit. A snapshot now has only the images that its receiver lacks, and resumes. It exceeds its
rate when the writer needs that, and the writer gets half of the replica's progress, so every backlog ends. The parts were not
measured one by one.

## Results

`measure_store write`, with incompressible pages; one replica was killed and restarted 60 s later. One run each.

| Setup | Writer | Caught up after | Slowest 5 s of the writer meanwhile | Largest log | Most image files |
|---|---|---|---|---|---|
| Four machines, 4 GiB relation, retention 5 s, before cold pages became extents | 41 to 52 MiB/s | 52 s | 45 MiB/s | 1.8 GiB | 9.2 GiB |
| One 8-core machine, 2 GiB relation, retention 2 s | 141 to 282 MiB/s | 35 s | 60 MiB/s | 2.3 GiB | 5.3 GiB |

The log was back under 0.8 GiB within 10 s. Between the machines the writer never had to be slowed.
