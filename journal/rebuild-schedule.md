# Time for suspects in the rebuild schedule

[Make-before-break rebuilds](make-before-break.md) later removed the rebuild position and the early turn.

## Problem

A group has one rebuild position. A suspect must be excluded promptly, yet must never postpone a
planned turn, or an attacker could keep one replica alive by getting another accused. A rebuild may
hold the position for the whole deadline, a third of the interval.

## Options

| option | outcome |
| --- | --- |
| Start a suspect's rebuild only if the deadline ends before the next turn | a suspect waits up to 65 s by default |
| Start it anyway, and let the turn run beside it | 2 rebuilding and 2 hostile leave 3, and the group stops |
| Take the planned turn early, then the suspect | chosen: the suspect waits for one ordinary rebuild |

An early turn could shift all later ones, which keeps the bound simple but lets an attacker gather all
groups on one instant. The grid therefore stays fixed, and a slot that was rebuilt early is taken
early again, when its age reaches 7 intervals.

`RebuildTest` runs 30 groups at a 60 s interval for 120 s, with 2 s joins, two slots of every group
accused continuously, and an order in all groups at once. It requires 58 of the 60 planned rebuilds.

## Corrections

- Replicas of a dead host are accused as silent before the host's timeout. Acting on that would wipe
  every group's replica there, and transfer them all at once on its return. An accusation therefore
  counts only if the host is heard after it.
- A fixed join timeout restarts an overloaded host's joiners for ever. It doubles now, up to 16 times;
  the alarm and the release of the position stay at the deadline.
- The budgets for reactive rebuilds were the coordinator's soft state, so each election refilled them:
  one attack made 158 rebuilds where about 80 were allowed. Each budget is now one replicated time, at
  which it is full again. The announcement carries the new times, so the state needs no settings.
- Views are never held back, so a group that could not checkpoint and whose replicas kept crashing grew by
  about 1 KB a second, until the wormhole's heap would have ended the whole cell. A hard limit would leave
  the group dead even after a repair. The time between starts now doubles with every 128 entries
  beyond the throttling limit, which bounds the growth to about 4,000 entries.

## Rules in detail

Once per interval (170 s by default) each shard rebuilds its oldest slot that is not being rebuilt. A cell's
shards are spread evenly over the interval. A slot that has missed its turn is due at the age of 7 intervals.
Ages are in the cell log, so they survive restarts, and they [leave out](../docs/concepts/wormhole.md#time) an outage of the cell.
A shard with fewer than 4 running members starts no rebuild.

- **Suspects.** Four members that accuse one incarnation within 10 s make its slot a suspect, and so
  do 3 crashes in a row, unless the disk is full, or was at another exit in the last 2 s. A shard may rebuild 3 suspects in succession, and then 2 per interval.
  Each waits for twice the duration of the shard's last rebuild, at most T_D. A cell may rebuild 7,
  and then as many per interval as it has shards, since each start costs seconds of CPU. These
  budgets are in the cell log, so an election does not refill them.
  A member that sends its wormhole a malformed call is killed, and is a suspect at once. It stays down until its
  rebuild, unless fewer than 4 other members remain.
  Accusations against the replica of a silent host do not count: it needs a restart, not a wipe.
- **Suspects and orders** go one at a time in a shard, unless the earlier one is overdue, and up to 0.25 s
  apart in a cell. A planned turn never waits for them. An order replaces a planned or reactive rebuild that is under way,
  and uses the turn of its slot if both are waiting. A repeated order follows the rebuild of the earlier one, unless another
  image has been pinned since, or that rebuild has run for 16 × T_D. A host's own order for that rebuild's joiner always starts a new one.
- **The deadline** T_D is `rebuild_deadline_s`, 120 s by default. A rebuild or restart that takes longer
  raises `OVERDUE`. Its joiner goes on while it makes progress, for up to 16 × T_D. One that has stalled for T_D / 2 is
  restarted, and keeps the chunks that it has verified; each further attempt gets twice as long. These times begin again after
  the cell has lacked a coordinator for 3 s.
- **A dead host** uses no turns. On its return it wipes the slots that became due, as [admission](measured-admission.md#admission) allows.
- **A new pinned image** reaches each slot at its next rebuild, so a rollout takes 7 intervals. See
  [Rollouts](../docs/tasks/rollouts.md).
