# Idle work that does not grow with the data

## Problem

Each holder asked three replicas about each of its builds every second, and each leader listed all its builds every second. After any change in a member's health, a leader sent one request per build to every member.
With 100,000 one-page relations in 40 databases, six idle nodes used 0.33 to 0.42 cores each, and 0.024 to 0.029 when empty.

## Decision

Nodes compare digests of state, and send no notifications (R18). A replica divides its retained builds into 256 buckets, and a holder asks only about the builds in buckets whose digest has changed.
A leader fetches digests of the members' copies in batches, and lists copies only where the digest is not the one that the manifest implies.

| Cores per node, three alternating runs | Before | After |
|---|---|---|
| Empty | 0.024, 0.026, 0.029 | 0.023, 0.026, 0.028 |
| 100,000 relations | 0.351, 0.415, 0.334 | 0.032, 0.034, 0.031 |

The two halves were not measured separately. The time from a restart of all nodes to a healthy status was 31, 21 and 50 s before, and 11, 57 and 193 s after.
It includes the first scan of 300,000 files on one shared disk, which fault runs saturated during the slowest run. Later alternating runs took 54, 56 and 106 s before, and 12, 36 and 56 s after, so no gain is established.

These options were rejected without being built:

- A feed of changed builds with a cursor. It needs a hook in every command that can end a build or move the horizon, and a reset rule for each restart, snapshot and override. A missed hook would leak space silently.
- Queries that back off with a build's age. The work still grows with the data, and the space of an old build is freed late.

## Hazards that shaped the rule

- A digest and a disposition must come from one catalog. Otherwise a build can commit and be reclaimed between two equal digests, and its holder would never ask again.
  A replica therefore reports a commit only as its catalog has it.
- One replica's answer must not settle a build. The others can go from "undecided" to "reclaimable" without ever listing it, so all that answer must agree.
- A busy replica changes between any two requests, so each holder's query would list its builds again. A catalog may be half a maintenance interval old for that reason.

A property test lags replicas and catalogs, and drops answers, and then requires that two rounds delete every orphan and end the queries.

## What still grows

A replica that applies entries lists its builds up to three times per second, in memory. A change of health costs one digest per build and member, and scrubbing reads every extent.
