# Adding and moving groups

## The problem

A group's shard was fixed by `init`. One more group needed an empty deployment and 4,150 new bundles, and one changed address rewrote 920.

## Decisions

The rejected options were compared on paper only.

| question | chosen | rejected |
| --- | --- | --- |
| How does a shard's set of groups change? | A `PLACEMENT` record with the signed placement. The checkpoint keeps it, so a host that was down learns it as a joiner. | Each host's file alone: replicas would add a group at different indexes, and diverge. |
| Who carries the frozen root to the target? | The administrator, on 3 matching reports. It can sign any placement anyway, and the backup's exporter and the restore's importer are reused. | The first plan, in which each member of the target collects 3 copies. It would need a lease on the other shard's view, and so a client inside the replica. |
| | | Each host relays its own source replica's word: 2 hostile slots in each shard, on different hosts, make 4 votes. |
| Does a freeze time out? | No. A killed command leaves the group paused until it is repeated. | A deadline: the source cannot know whether the target adopted before it. This is the blocking of two-phase commit, and the price of the row above. |
| What remains in the source? | A few rows with the move's id. | Nothing: the model then finds two owners, by a replayed placement and order. |
| What deletes the source's data? | The administrator's `RELEASE`, after it has seen the target's checkpoint. | The placement alone: hosts that are restored to the time of the freeze would delete the only copy. |
| Calls that are undecided at the freeze? | The freeze closes the queue as it commits, and is answered at its head. No call moves. | Moving the queue, with its open round's indexes. |
| A substation's group? | The initial count stays the modulus, and the placement lists exceptions. | A table in the bundles, which would need reissuing. |

`model/group_move.pml` has three moves of one group, with replays, kills and truncations. It holds in 6,654 states, and its 4 broken variants fail.

## Positions

A client of the frozen group still gets the source's certificates, so a cursor can name an index above the snapshot. To the fork check that is a withdrawn entry.
The arrival's index is therefore raised by one for each microsecond since the freeze. A cold start in that time adds a fork that the snapshot lacks,
so a member of the target votes for no snapshot [from before its admission](bugs/restart-in-move-changes-history.md), and the command exports again.

## Limits that follow the placement

The wormhole has one command line for all replicas, and must not grow. The heap and the sandbox's limits are now in files that the host rewrites, so each
rebuild gets the current ones. A running replica's heap allows a 16th of a full state for indexes that take 2 to 4%. It votes for up to 4 more groups, or half
as many again. That margin is an estimate: no shard was filled to test it.

## What failed

- The first version delivered no view at the arrival, as a restore does. The simulator's checkers passed it. The audit of a real cell found 8 violations of
  `VIEW_SUCCESSION` in 13 moves: gaps in the view numbers, and keys that had left. The arrival now delivers the target's view with the next number.
  A group that returns to a shard before its replicas are rebuilt still sees their keys again, and the audit reports that. Its rule was left as it is.
- That fix crashed every replica of a shard when a group was added, since the new group had already passed the record's index. The process test passed,
  because the restarted replicas had the group. The simulator found it before it was merged.
- A backup with an added group was written, but could not be read: its index bounded the groups by the initial count. The test over two cells found it.
- The sandbox derived a user id from the shard's id and the number of cells, so an added cell would have given two shards one user. Found by reading.
- A staged manifest that is replaced frees its files before the next one's list arrives, so each round would have copied everything again. Found by reading.

## Leads of the review of 0.4.0

| lead | outcome |
| --- | --- |
| The last copy of the files counts as no progress, so a slow link ends the command in the pause. | [Fixed](bugs/move-exits-at-cell-restart.md). Only a copy after a stalled adoption does not count. At 64 kbit/s in the simulator the orders expire behind the files, and the command still fails. |
| A wrong move after an undone one, or a move back after a truncation of the source, never ends. | [Fixed](bugs/rollback-of-two-moves-pauses-group.md). |
| A fallback in the target, or disks from before a group was added and moved, leave a group that nothing can fill. | [Fixed](bugs/truncation-deletes-moved-group.md). |
| A repeat drops the writes of a source that serves again. | [Fixed](bugs/repeated-move-drops-writes.md). |
| After a format in phase `ADOPTED`, the absent source never answers `RELEASE`. | Fixed: a source that commits placements and stays silent counts as released. |
| A move signs a stale placement, gives up on it after 60 s, or splits the shards with another move. | [Fixed](bugs/concurrent-change-pauses-move.md). |
| One shard activates a version during the pause. | [Fixed](bugs/activation-prolongs-move-pause.md) for the target, and open for the source. |
| A move into a truncated shard expires the group's earlier commands and shelvings. | [Fixed](bugs/move-imports-truncation-epoch.md). |
| A host with an old placement founds other groups after a format. | [Fixed](bugs/stale-placement-founds-other-groups.md). |
| A truncation to before a shard's first placement serves a moved group empty. | [Fixed](bugs/truncation-founds-moved-group.md). |
| A shard that has gained over 4 groups does not begin after a format, if 4 hosts have an old placement. | [Fixed](bugs/stale-heaps-block-founding.md). |
| Clients and hosts keep a placement that never commits. | [Fixed](bugs/concurrent-placement-is-never-merged.md). |
| A backup fails if one of its groups moves. | [Fixed](bugs/backup-fails-during-move.md). |
| A group that moves back loses a staged file with an old pack. | [Fixed](bugs/restart-after-adoption-stops-shard.md). |
| A truncation gave up a write from before the time at which all directories were copied. | No bug, and seen again. The copy's checkpoint was older than the last two, so the log no longer named the batches after it. The command printed that checkpoint's time, as the manual says. |
| The vote waits for a checkpoint that nothing requests. | Each committed placement makes a checkpoint due. The long pause had [another cause](bugs/move-pause-waits-for-checkpoint.md). |
| A group that returns with an open compaction step, whose record this shard has just committed, gets no vote for it. | [Fixed](bugs/returning-group-stops-compacting.md). 13 simulated moves at random times had missed it. |

## Measured

All 7 hosts of `dev` and the command shared 32 cores. The pause is the command's `pause_ms`, from its `FREEZE` until both shards have committed the new placement.

| state | conditions | moves | pause | longest wait of a client |
| --- | --- | --- | --- | --- |
| 2.6 GB of files | tmpfs, 80 updates/s in each of 4 groups | 2 | 295 and 221 ms | 312 and 181 ms; no other group had one over 150 ms |
| a few MB | one disk, the audit's load, a rebuild every 20 s, a load average of 30 to 60 from other work | 16 | 293 to 1,200 ms | 1.2 s |
| the same, with SIGKILL after the freeze and an immediate repeat | | 7 | | 2.1 to 3.8 s |

A move of 2.6 GB took 17 s in all. A large state on a disk, and 4 GB, were not measured. The last 10 small moves, 3 of them killed, followed the fix of the views
and returned to no shard. The audit found no violation in their 39,981 calls.

## Moves with random kills

`reproductions/core/history/run --moves N` ran 150 moves of 3 groups between 2 shards, each shard with 2 hostile members. `--attacks` added `LATE_VOTE` and `REPLAY_ORDERS`.
The first needs an accomplice among the clients, so it acts only in the simulator. Other work kept the load average at 90 to 300, so the times say nothing.

| seed | `--rates`, `--rebuild-interval` | moves | kills of the command, source, target, all hosts | calls | lies | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 60,300; 10 | 25 | 7, 6, 6, 6 | 193,961 | 597,387 | 1 move exited early |
| 2 | 60,300; 10 | 25 | 7, 6, 6, 6 | 160,538 | 736,698 | 2 moves and 1 repeat exited early |
| 3, after the fix | 40; 20 | 50 | 13, 13, 12, 12 | 58,747 | 272,678 | none |
| 4, at `d73b0c21` | 40; 20 | 50 | 13, 13, 12, 12 | 73,957 | 234,215 | none |

So 100 moves have followed the fix. Of the first 100 kills, 98 met a running command, 33 came within 1 s of its freeze, and 12 were power failures.
In seed 4 all 50 met a running command, 6 were power failures, and only the 13 killed commands needed a repeat. Every move ended by itself or by a repeat, and no check of the clients' history failed.
Each early exit was the [first fetch of the placement](bugs/move-exits-at-cell-restart.md) while a kill kept the cell from answering. In seed 3 that fetch waited 3 times.

- Seed 1 first had 14 more violations: `already_claimed` for an unclaimed command after a power failure. That is [intended](bugs/restore-reports-executed-as-expired.md), and the checker was outdated.
- 20 correct replicas were rebuilt for `CRASH_LOOP`, after several kills of their shard in a row. In seeds 1 to 3, no correct host logged an exception.
- In seed 3 the whole machine stalled for 5 minutes during a repeat, which then finished.

## Rules in detail

```text
source shard                 administrator                target shard
  |-- files, while serving ------->|-- files ----------------->|   repeated until little is left
  |<-- FREEZE ---------------------|                           |   the pause begins
  |-- checkpoint, last files ----->|-- last files, ADOPT ----->|
  |<-- placement ------------------|-- placement ------------->|   clients change shards
  |<-- RELEASE --------------------|<-- checkpoint ------------|   the source deletes its copy
```

A freeze is final, and the target adopts only a committed checkpoint of the frozen group, on which 3 members agree. So two shards never both serve it.
The files pass through `fleet/`, which needs room for the group's state.
