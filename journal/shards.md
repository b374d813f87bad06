# Several groups in one replica

## The problem

At 83 messages a second a replica sleeps between messages, so each one meets cold caches. A message cost 0.15 ms in one busy group, and 4 to 7 ms in a
cell of 60. [short-path](short-path.md) shows that no tuning of one process for each group removes that. So about 12 groups now share a shard: one
process, one log and one stream of votes. This entry is about what that does to applying, to checkpoints and to workers.

## What separate groups cost

One shard carried 1,000 messages a second from 156 substations, as 1 group and as 12. The runs alternated, and had 20 s after 20 s of warm-up. Other work
kept 18 to 30 of the machine's 32 cores busy, so the latencies say nothing about the change.

| run | groups | CPU a message, ms | allocated bytes a message | MiB a replica | p99, ms | late |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 3.10 | 9,263 | 405 | 108 | 0 |
| 2 | 12 | 3.07 | 9,761 | 406 | 44 | 0 |
| 3 | 1 | 2.84 | 9,119 | 404 | 195 | 183 |
| 4 | 12 | 2.66 | 9,998 | 405 | 92 | 0 |

Twelve states cost no CPU that these runs can show, and 5 to 10% more allocation.

## Sharing the thread

One queue in log order would let any waiting group stop all others. So a dispatcher passes entries to a queue for each group, and a scheduler serves the
group that has used the least time. A thread for each group was not built: it brings back the wake-ups that shards remove.

The unit of scheduling matters more than the order. An entry may take 200 ms, a request 120 ms and a call 50 ms, so an entry yields between calls. That was
expected to be enough, and was not. In `GroupIsolationScenarioTest`, 10 clients of one group send calls of 50 ms. The times are simulated:

| rule | slowest message of the other groups, with 1 and 3 calls a request | expensive calls answered |
| --- | --- | --- |
| fair queueing, and yielding between calls | 690 and 609 ms | 62 and 63 |
| the same, and a backoff of half a long step | 53 and 52 ms | 42 and 42 |

A scheduler that never idles starts the next long call whenever the others wait for the network, and they then wait for it again at each hop. The backoff
costs the expensive group a third of its rate. It applies neither to a shard of one group nor to a joiner. A pause of the JVM within a step looks like a long
call, and delays that group by up to 25 ms more at that replica.

At first only direct applications yielded, on the guess that a verified group does little on this thread. But its built-in operations run there, and one
request of `READ_CHECKSUMS` over a full outbox took 92 to 163 ms on the busy machine. The queue now yields after each such scan. The worker could then read a
state within an entry, so a yield discards its results, and the member casts no vote for a round until the entry ends. To check that no result depends on
yielding, 4 of the 7 replicas were made to yield at every chance: 200 direct and 200 verified seeds passed.

| other scenario in group 0 | slowest message of the other groups, simulated |
| --- | --- |
| 60 clients with full windows of 100 calls, about 35,000 calls a second | 57 ms |
| a load that fills the memtable, and then the state | 7 ms |
| calls that hang, crash or disagree | 4 to 6 ms |

On real processes, one run of `VerifiedExecutionIT` timed a writer of a second group while the first one's calls hung and a slot was rebuilt. Its
slowest of 649 messages took 50 ms.

Two costs stay shared. A missing batch delays every group, since the log has only its digest. Sending events is limited for each client, not for each group.

## A bulk load stopped the shard

On real processes, a console sent multicasts of 60 KB to one of 12 groups, and small messages of another group took up to 4 s. The first guesses were the
disk, and a wait for the loading group's checkpoints. But tmpfs gave the same, no queue had a backlog, and the sampled replica was idle. The collector's log
showed the cause at the other replicas. With 120 MB of live data, G1 grew the heap to 3 or 4 GB within one young pause, and `AlwaysPreTouch` touched all of it
on one thread. The simulator has no heap, and cannot find this. Each run had 15 s on tmpfs, on the busy machine:

| replica's options | longest pause, ms | other group's slowest message, ms | loaded, MB |
| --- | --- | --- | --- |
| `AlwaysPreTouch` | 5,656 | 2,893 | 63 |
| `AlwaysPreTouch`, `GCTimeRatio=1` | 745 | 289 | 463 |
| neither, in two runs; the heap still grows to 4 GB and more | 236 and 122 | 87 and 55 | 293 and 486 |
| `GCTimeRatio=1` | 109 | 65 | 321 |

## Checkpoints

A checkpoint used to follow 12 MiB of changed state. Groups now apply at their own pace, so nobody knows that sum when a faster group passes the index.

| option | result |
| --- | --- |
| Only the log's limits, and no votes for a group with a full memtable | Rejected on paper. With no entry there is no checkpoint, so a lone group deadlocks. With other traffic it writes one memtable in 10 s. |
| A lower limit on the log's bytes | Rejected on paper. A request of 8 bytes can write 256 KiB, and every group would write small tables more often. |
| Members vote for a `CHECKPOINT` record | Built. The index is still a function of the log, and a load gets checkpoints as often as before. |

A group may ask only while fewer than 2 checkpoints are uncommitted. Otherwise it could fill the window of 4, which stops the whole shard.

The limit on entries rose from 2,048 to 16,384. At 2,000 entries a second, 12 groups would have written 12 tables each second, and now do so every 8 s. The
time, the log's hash and the agreed limits moved from each group's metadata to the shard's, so that an idle group writes nothing. That move first left an
upgraded shard with the default limits until 4 joiners had declared theirs, which could have trimmed retained events. `ShardState.encodeInitial` carries them over.

## Workers

A pool of 2 or 3 workers for a shard would save memory. But an application's static fields would then carry data between groups, and two hanging calls
would stop all of them. Starting workers on demand saves nothing, since every view is a call in every group. So each group has its own, and they share one
spare: 13 JVMs for 12 groups, where separate replicas had 24. A preloaded second version has one for each group, or 11 groups would wait for a load at its activation.

## The simulator

Random seeds now have 1 to 3 groups in a shard, and half have offsets. The first 100 direct and 200 verified seeds passed. Of 200 with `--restore`, 2 did not converge.
In seed 48 the recovery answered `IMPOSSIBLE`, apparently because rollouts had pinned an image without the backups' application version. In seed 166 one
joiner never reported the missing checkpoint, so the recovery waited. The transfer's retry timer had assumed a positive clock, which is fixed.

Seeds 1 to 900 pass since later changes shifted their schedules, so the cause in seed 48 was not traced. `RolloutScenarioTest.backupOfADroppedVersionIsRecoveredOnceThePinnedImageKeepsIt` builds the suspected
case: the refusal truncates nothing, and the recovery succeeds once an image with that version is pinned. The runbook now says so. The random seeds' operator does not pin such an image.

## Rules in detail

### Groups in a shard

The groups of a shard share its replicas, views, votes and log. Each has its own state, sessions, streams, quotas, roster and worker.
A request names its group in its credential, which the request's signature covers. A record names its group in its header.
No member votes for a group that its shard lacks, and every replica would ignore such an entry.

```text
                                   ┌─► queue of group 0 ─► executor ─► state, replies, events
committed entries ─► fetch batch ──┼─► queue of group 1 ─► executor ─► state, replies, events
                                   └─► ...
```

A replica passes each entry to the groups that it concerns: a batch to those with a request in it, and a view or a new application
version to all. So a group's log indexes increase, with gaps. Each group applies its queue in order and at its own pace. One that
waits for a prefetch, a record's chunk, its worker or its own checkpoint is passed over. A missing batch delays all groups until it is
fetched, because its digest does not show whose it is.

One thread applies all groups, and shares its time by these rules:

| rule | value |
| --- | --- |
| The group that has used the least time goes next. Idle time earns no credit. | |
| A group with a queued command may run ahead of the others. | by 10 ms |
| An entry yields between two operations; with a verified application, after a scan of an outbox. No result depends on where. | after 1 ms |
| After a step of over 10 ms the group backs off, so that other groups' messages pass all their hops. | half the step, at most 25 ms |

A read that no prefetch has covered blocks the thread, and counts as its group's time.

Members stop voting for the requests of a group that falls behind. At the first bound they still order commands and roster updates,
and at the second nothing. Records always get votes, so the group can drain.

| what | first bound | second bound |
| --- | --- | --- |
| agreed time from the oldest to the newest queued entry | 1 s | 2 s |
| queued entries | 1,024 | 2,048 |
| queued requests and records | 8 MiB | 16 MiB |
| state changed since the group's last checkpoint | 18 MiB | 24 MiB |

### Checkpoints

A checkpoint belongs to the whole shard. Its index depends on the log alone, so it is known before any group has applied that far.

| a checkpoint follows | reason |
| --- | --- |
| 10 s of agreed time, 16,384 entries, or 32 MiB of batches and chunks | bounds a joiner's replay |
| a new application version | a joiner then needs only that version |
| a view with 4 members and a replica that is down | lets a host [erase an oversized directory](../docs/concepts/threat-model.md#memory-and-disk) |
| a `CHECKPOINT` [record](../docs/concepts/protocol.md#verified-execution) that names the last checkpoint | bounds a group's memory when small requests write much |

A member votes for that record when a group has changed 12 MiB of state, unless 2 checkpoints are uncommitted. So a group that writes
fast waits at [its own bound](#groups-in-a-shard), and leaves room for the shard's other checkpoints.

Each group seals its state as it passes the index, and goes on. It writes only the rows that changed, in the background, and nothing if it has had no
entry. It waits only while 2 of its own checkpoints are unwritten. A member votes for the checkpoint once all groups' files are synced, and keeps
the last 2 committed ones. The whole shard waits only if a checkpoint is due while 4 are uncommitted.

The root covers every group's root, the agreed limits and the digest of the whole log. So a replica whose history or state differs from the
shard's ends, and its next incarnation repairs the state from peers. A committed batch that nobody can supply
is never skipped: delivery halts with an alarm.

### Inside a replica

| once in a shard | once for each group |
| --- | --- |
| `ReplicaCore` routes events, and polls only the groups that have work | `GroupReplica` assembles the group's parts |
| `Ordering`: votes and proposals | `GroupOrdering`: pending requests and clients' budgets |
| `EntryDispatcher` passes entries to groups, and `ApplyScheduler` shares the thread between them | `GroupQueue`: committed entries and due checkpoints |
| `ShardState`: the log's hash, the agreed limits and the checkpoint indexes | `Executor`: sessions, streams, quotas and the application; `RoundDriver`: its worker |
| `Clients`: links and leases | `GroupClients`: requests, replies, subscriptions and the roster |
| `ShardStore`: checkpoints and transfer | `StateStore`: rows and compaction |
