# Clients when the cell begins another history

## Problem

A format keeps the wormholes' keys and restarts every number. In scripted tests of `bbc4acf`, a client with view 707
renewed its lease with certificates for view 7, never recovered, and accepted a reply from three old keys 600 s later.
On a real cell, a cursor at 21 waited in silence on a new, shorter stream.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Which history is later? | the certificates' timestamps: a new history may start with an earlier clock | the one that covers a fresh nonce |
| Which nonces stay valid then? | those newer than the answered one, as within a history: the old history may have signed one, for a replica that withholds it | none |
| How is a replay stopped? | a field checked while applying: after a forced start, replicas replay entries of the earlier history | the signature covers the history, which adds no byte; the direct path trusts the link, whose key belongs to one history |
| Where does a stream end? | 3 members' word: 2 hostile members and a lagging one can understate it | an ordered `LOCATE_STREAM`, one commit for each subscription |
| Unsent messages? | fail all: telemetry queued during the outage is still right | fail those that name an event: acknowledgements, claims and results |
| A gap that the listener ignores? | an abstract `onGap` breaks every lambda; a log line alone lets the program go on with a wrong picture | throw, and log if nobody observes the termination |
| `watch` at a change? | print a marker and go on: consumers drop duplicates by `sequence`, and would drop the new events | exit with 2 |

Throwing at a gap is wrong for `consumeOutbox(OLDEST, ...)`. An outbox drops only expired and acknowledged events, so
ending the subscription would stop a substation's commands over events that it must not act on. That consumer logs and continues.

A bare sequence number cannot be told from one of the new history once the stream has grown past it. `StreamCursor` exists for that.

## Rules in detail

### Forks

This was the design of release 0.4.0. [Random ids](branch-ids.md) have replaced its times.

A restore of all hosts looks to them like a power failure, so only a client can tell that entries are missing. Each cold
start and each replay therefore begins a branch of the shard's log. The wormholes record its fork: the last index that
it shares with its parent, and its start time. A replay forks at the last committed checkpoint. A certificate lists the
shard's last 256 forks, at 16 bytes each. A replica omits the list, and a lease's view too, if the link's previous lease had the same. The client restores them.

A client's position is a branch, a log index and that entry's time. It is withdrawn if its branch is no ancestor of the
current one, or if it lies above a later fork's index and before that fork's start. One that precedes a full list counts as withdrawn. A running client checks the highest
position of its leases, replies and events, and a subscription that of its cursor. A power failure loses no committed
entry, so no position lies above its fork.

**A group's origin** lets its positions outlive a shard. Certificates have the shard's indexes and view numbers, while replies, events and cursors have the group's.
The origin is part of the group's state, and relates the two:

| field | use |
| --- | --- |
| offsets | added to the shard's indexes and view numbers |
| epoch | the group's epoch is the later of this and the shard's |
| forks | those of the group's earlier logs. The last is its arrival in this shard, which a client treats like any other fork. |
| earlier histories | after a restore into another history, a cursor of the old one is valid up to the backup's last index |

The client appends the shard's forks since the arrival, and checks positions against the last 256 of that list. Each member sends the origin unasked, once on each link.
The client accepts it on 3 matching copies from its leased view, and again after each fork. It uses only the members that sent that origin.

### Resuming

A restore of all hosts from backups, a [truncation](../docs/tasks/runbooks.md#missing-data) and a [replay](../docs/tasks/runbooks.md#a-faulty-application) keep the history's id, and reuse
sequence numbers. A cursor therefore holds the log position of its last event, and is refused if a
[fork](../docs/concepts/protocol.md#forks) has withdrawn that position. A power failure withdraws nothing. In `onGap`, save
`start.withNextSequence(nextSequence)`. That method takes the log position from the listener that was given `start`, or else from
the listener that calls it, and throws `IllegalArgumentException` for a number that neither has reached.

A cursor stays valid when its group [changes shard](../docs/reference/client.md#shards), as it does in an upgrade.
A group remembers its last 256 cold starts, truncations, replays and changes of shard, and a cursor from before all of them is refused. A cursor of release 0.1.0 or
0.2.0 has no log position, so the client takes it from the cursor's last event, if the stream retains that. Those releases recorded
no forks: after a restore under them a cursor is refused only if that event is newer, and after a replay under them never.
