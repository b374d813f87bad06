# A random id for each branch

## Problem

Seven open bugs had one cause. A branch's id was the agreed time of its start, and a position could name an ancestor of its branch, so its time had to say where it belonged.
After a rollback under wall clocks that are behind, that time lies. Other facts were inferred too: a truncation from two equal timestamps, an own epoch from a fork listed twice,
and an ancestor from a time field. Each fix had added an inference.

## Design

It follows PostgreSQL's timelines. `model/branches.pml` came first: a position is in the table exactly if the log has its entry, and each of 6 broken variants fails.

| question | answer |
| --- | --- |
| Where does an id come from? | A cold start: the hash of its record, which has random boot ids. A truncation or replay: the hash of the parent's id. A move or restore: the hash of the adoption and of the view, whose keys are random. |
| How does a client know an entry's branch? | A member names its branch once on each link, and closes its links when the wormhole announces another. A client counts only members on its lease's branch. |
| What does a position hold? | The branch of the read, which lasts for 256 more forks, and the one that committed the entry, which an older backup lists. Either suffices. |
| What is a moved group's table? | Its earlier forks, its arrival, and the shard's forks from the one that applied the arrival, selected by index. Their ids are combined with the arrival's. |
| Another client's basis on an unlisted branch? | The message waits for an ordered read, and fails if the branch is still unlisted. |
| A request of a withdrawn epoch? | It must name exactly the group's epoch. |
| A truncation? | Each view has the epoch that the shard's last truncation or forced start began. |

`BranchTable` alone decides. `Lineage` and the inference of a truncation are deleted. `ReleasedPositions` keeps the rule of times for stored cursors of earlier releases,
and applies it only to those releases' forks: a random id exceeds every time. Such a cursor becomes exact when a subscription resumes it.

**Cost.** No byte in a request, reply or event, 8 bytes once on each link, and 8 in each view. A client copies each delivered `Event` once. A move takes two of the 256 entries.
A fleet's cursor of 300 groups still fits 8 KiB. Command numbers jump at each epoch.

## Rejected

| option | why not |
| --- | --- |
| An id in each reply and event | Replies and events are stored, and a replay recomputes them under another branch. The link's notice gives the same knowledge for free. |
| A log entry that begins a branch | A replay keeps the entries after its fork, so there is no index for it. |
| Stopping the replicas that outlive a cold start | It prolongs the outage. Closing their links is enough. |
| A fork with an id and a time | The time would invite the next inference, and the stored rows and backups would need a conversion. |
| The shard's ids unchanged in a moved group's table | A cell's shards share a cold start's id. If the target is truncated and adopts again, the source's entry with that id would vouch for the target's withdrawn ones. |
| Only the committing branch in a cursor | A cursor of an old event would be refused after fewer than 256 forks. That was [tried before](bugs/restore-refuses-retained-cursor.md). |

## Found on the way

- A paused subscription kept matched copies through a fork that the client had no reason to report, and could deliver them on the new branch. It now discards its copies whenever all links are new.
- A cursor at a gap took its entry from the last certificate, which in a move's source runs ahead of the frozen group. It now takes the last reply's or event's, which covers the gap.

## Checks

`run-branches` passed with seeds 1 to 6, at three commits, on a busy machine: 92,566 calls, and no violation. Five had `--slow-clocks`, which reboots all hosts 600 s behind after each rollback, and two had 2 hostile members.
Each record failed the negative control. Only the two runs with a forced start refused a cursor whose event survived, as a new history must. `audit/run commands` passed, which includes a replay.
The simulator passed 150 seeds with `--restore` and 100 with `--verified`, with every client watching [progress](pushed-progress.md).

At `f94eaedd`, seeds 1 to 12 ran: the odd ones with `--slow-clocks`, and half with 2 hostile members. **Eleven passed, and seed 7 failed** at a load average of 230. Seed 1's record failed the negative control.
In seed 7, one recorder's file ends where the harness paused it, without any later invocation, although its senders do not wait for answers. So that process was presumably killed: its parent shell was ended at about that time.
Its record was not kept. The same schedule then passed once. The harness now reports a recorder's exit code as its own error.

At `000ff0d9`, an independent tester (a model) ran seeds 7 (twice) and 13 to 20 on a busy machine, the odd ones with `--slow-clocks`. **All passed, and seed 7's failure did not recur.**
Seed 19's first attempt ended before any fault, since wormholes missed their start timeout at a load average of 409.
The negative control failed, as required, on 9 of 11 records. In seeds 16 and 19 the only withdrawal truncated an empty shard, so nothing was lost.
Seed 16 with `--duration 200` passes, and its control fails. Seed 19 remains weak evidence.

## What still rests on clocks

- A number's base is its epoch in whole seconds, since a number must increase and fit a double. If one copy of all disks is restored twice under slow clocks, both epochs follow the same last record, and [numbers can repeat](bugs/second-restore-repeats-numbers.md).
- Those two epochs are equal once in 100,000 times. A hostile member could then replay a request of the first until its expiry.
- Hosts that resume from snapshots of their memory leave no fork.
