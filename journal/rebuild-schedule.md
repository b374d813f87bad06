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
