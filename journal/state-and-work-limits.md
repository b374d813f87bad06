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
