# Limits on state, streams and work

## The problem

On release 0.1.0, one substation could do all of this to a local cell. The machine was shared and loaded.

| input | 0.1.0 | now |
| --- | --- | --- |
| 200,000 empty records, then 3 rounds of 20,000 deletions and 2,000 listings over 32 sessions | 214 of 1,430 honest messages late, the slowest 3.2 s | 0 of 1,444, the slowest 44 ms |
| 30,000 alarms after another substation's one | that alarm is gone | all 30,001 kept |
| then 65 MiB of alarms, with 55 more of the other's between them | 2 of its 56 kept | all 56 kept |
| 13 substations publish 2,000 points each, and a `watch` starts later | 16,270 updates | 26,000 |
| 64 MiB of records with `state_mib = 64` | all stored | 16 MiB stored; others still write |

## Agreeing on the settings

A replica cannot apply its own host's value: hosts differ during a rolling restart, and a successor replays
entries from before a change.

- An administrator's operation needs a step after `init`, so the limit would be off by default.
- The coordinator's value changes back and forth with the coordinator during a rolling restart.
- Chosen: a joiner's hello carries 8 opaque bytes, which the wormhole copies into the view that names it.
  The executor adopts what 4 slots have declared. The trusted code gains one field and no rule.

## State

- An equal split needs the number of clients, which a development cell does not know, and wastes the
  room of clients that store nothing.
- An owner in each row is exact, but the upgrade would rewrite every row, and cannot know their owners.
- Chosen: net growth per sender, and a sender may use as much as it leaves free. Its usage is capped at the
  group's, or a producer whose rows a consumer deletes would run out with an empty state.

That rule alone leaves 2^-n of the room after n greedy senders, hence the pool for small ones. It also
refused a sender that deleted 10 records and wrote 2, since another had grown meanwhile, hence the
looser rule up to a sender's earlier peak. 4,096 MiB of records need keys, an index and free room, so the
default became 5,120. The alternative, a limit a quarter above the setting, would have misled the rebuild plan.

Treating every call that emits an event as essential would have missed a gateway's first lease, so the
application says which calls are.

## Streams

One stream per sender would change every cursor. Evicting from the largest sender rewrites a 16 KiB page to
free one sender's part of it: 400 times the bytes with 400 senders. Chosen: one cursor passes over the
pages and spares the senders within their share. It rewrites a page at most once a pass, and
usually drops it unread. A gap frame now names its start, since a client can get it before the third copy of
an earlier event.

Retention costs state. After 75,000 messages of `cell.toml`'s sizes, which is 15 minutes of one group, a rebuild with
8 MiB of records fetched 38 MB instead of 14 MB. CPU was 2.83 ms a message against 2.71 ms, in one run each, and
the newer benchmark also follows the group stream.

## Work

The cost of a scan over deleted keys depends on which checkpoints have finished, so it cannot decide a
result. A cache of empty ranges makes the scan cheap, and a local delay charges for the rest. The replicated
limits use fixed prices, which are estimates, not measurements. A replicated limit on the whole group's work
per second was dropped on paper: 14 honest readers would have been refused instead of delayed.

The first version priced only the thread's time. `workloads/expensive-client.toml` then had no late message,
but a median of 24 ms and 664 MB/s of traffic, from large alarms and reads. Charging for sent bytes
brought that to 5 to 12 ms and about 165 MB/s. One of those runs had 14 late messages as the attack began, and
a stall of 279 ms in a wormhole's sync on the shared disk.

Stored replies could be bounded by evicting sessions, but that fails the requests in flight of an honest
client with many readers. Keeping only the header of older replies affects only their retries.

Checkpoints were due by the size of the memtable's arena, padding included. The count is now defined on keys
and values alone.

## Rules in detail

### Shared streams

Half of a stream is divided equally among its senders. When the stream is seven eighths full, it drops
the oldest events of the senders that exceed that share. The others' events stay, so a subscriber that is
far behind can get several gaps with events between them. An event that was spared can outlast newer ones of its sender.
The eviction starts again from the oldest event when new senders have made the shares smaller.

### Work

State access and reply bytes have fixed prices, in estimated time. The first 20 µs of each operation are free, which covers telemetry,
alarms and commands. A message that is rejected as `not applied` had no effect, and can be sent again later.

| scope | limit | beyond it |
| --- | --- | --- |
| one client | 20% of a thread; 5% for a substation while other clients send small requests | its requests wait |
| one call | 50 ms of state access: about 45 MiB read, 140,000 rows scanned or 2,300 seeks; 8 MiB written | the call is rejected, whatever it catches |
| one client's backlog of grid calls and built-in operations | 120 ms, repaid at a quarter of the agreed time | its grid calls are rejected as `not applied` |
| one log entry's grid calls and built-in operations | 200 ms, and then 2 ms for each sender | the same |
| reading and acknowledging the outbox, for a client beyond one of the two limits above | 10 ms in each log entry for each kind of operation, or 4 scans of a full outbox | these operations are rejected as `not applied` too |

A seek costs 20 µs once the application's rows exceed 4 MiB. It is a read, write or scan at a key that differs before its last
byte from the keys of the call's 8 latest seeks. A call's first 8 are free.

The first limit also counts disk reads, deleted keys that a scan steps over, and the network traffic of large
replies, also of those sent again, and broadcasts. Each replica applies this limit alone, since it only delays. The others are replicated,
so they hold when a hostile replica proposes for the client.

### Your own application

Its calls run in a worker, where each member measures their CPU time. A call costs that time beyond 100 µs, or the price of its state
access if that is more. A new worker's warm-up is left out. Up to 400 ms of a call count toward the first limit above, and
the members [vote](../docs/concepts/protocol.md#verified-execution) on these:

| scope | limit | beyond it |
| --- | --- | --- |
| one call | its [steps and depth](../docs/reference/state-machine.md#the-call-budget) | the call is rejected |
| one call's time | 2 s to get the same effects at 4 members | the call is rejected as `not applied` |
| one client's calls that time out | one in 8 s | after the second, its calls are rejected as `not applied` until the 8 s have passed |
| one client's backlog | 120 ms, repaid at a quarter of the time | while another client waits, its queued calls but the first are rejected as `not applied`, and so are its new ones for 1 s; after a slow first call, for 3 times its duration, up to 6 s |
| the group's queue of undecided requests | 8 MiB | new requests wait |

A worker caches 16 MiB of rows. Each other row costs a round trip to the replica. For a round of many calls the worker fetches their first keys
together, and from a call's 16th miss it fetches adjacent keys together. A call that reads 2,000 scattered keys still makes 2,000 round trips.
