# Drops on a full store

[Reservations](space-reservations.md) have since replaced the budgets that this entry describes.

## Problem

Below `replication.min_free_space` the store refuses page images. A writer's log is acknowledged as a
prefix, so a later drop or abort waited behind those pages forever, although R5 promises both. The
refused pages also filled the compute node's log, so the drop could not even take an LSN.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Let the drop overtake | The compute node has already assigned the LSNs and processes wait for them. |
| A drop outside the log, by an operator's request | The writer's catalog would disagree with the store, and its later records would end the epoch. |
| Accept any append that contains a drop | The backlog is up to 32 MiB and an append 4 MiB. Routine drops of small relations would use up the margin. |
| The writer describes its backlog, and the leader admits it within a budget | Chosen. The drops must free at least as many pages as precede them. |

The budget is a quarter of the margin, because each page is written twice and a restart can
grant it again. The first version let a drop use bulk log capacity whenever foreground capacity was
exhausted. An existing test showed that a drop then no longer waits during an outage, so this now
applies only while the store is full.

## A completely full follower

It must apply its log in order, so it cannot reach the drop that would free its space. The options
were reasoned about, and none was built.

| Option | Why not |
|---|---|
| Refuse pages when any replica is low | One small disk would stop a database that has a healthy quorum. |
| The follower deletes its replica and takes a snapshot | A node would destroy a copy of acknowledged data on `ENOSPC`, which another program can cause, and would repeat that forever if the live data does not fit. |
| Move its replicas to other members | On a store that is filling evenly, this fills the next disk. |

It now [frees dropped relations on its leader's evidence](bugs/full-follower-cannot-reach-drop.md) instead.
