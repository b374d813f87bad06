# A number never names another event

## Problem

Sequence and command numbers repeat after a format, a forced start, a restore and a replay, and the last two keep the
history id. Ten bugs had that cause. In the worst, a console was told that an earth switch had operated.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| What identifies a command? | its commit time, which its stored row lacks | its expiry, which rows, events, receipts and `watch` already have, and [a checksum](bugs/replay-shifts-commands-of-one-entry.md) |
| What does an acknowledgement name? | the last event's time alone: a replay keeps the times, so a logged acknowledgement would remove shifted events | the CRC-32C of each event, which the client reads first for a cursor and for `acknowledge(sequence)` |
| Where does a client learn of forks? | an ordered read: after a restore its session is stuck | the certificate, with 16 bytes for each of 256 forks, once on each link |
| What is a position? | a branch and an index: an event does not name its branch, so a cursor that advances through a power failure would be refused | a branch, an index and the entry's time, which dates the entry to a descendant |
| | a time alone: replayed events keep theirs, so a cursor from after the replay would be refused | |
| Does a replay with equal results invalidate cursors? | no: nobody has both results to compare | yes, above the checkpoint |

The checks of the view and of the previous event stay, because a snapshot of running machines resumes without a cold start.

## Limits

- A position before the last 256 forks [is refused](bugs/old-cursor-misses-fork.md).
- If the restored hosts' clocks are behind a cursor's last event, and the cursor's branch is an ancestor, the event looks
  like a later one, so [the stream must show it](bugs/cursor-misses-rollback-with-slow-clocks.md). A running client also checks its last certificate's index, which needs no clock.
- Two commands that differ only in their attachments, with one number and one expiry, have the same identity.
- A number alone means the command that the runtime's listener was given, also if the program read it from an earlier process's file.
- An offline upgrade starts from a genesis without forks. A later one must carry them over, or it invalidates cursors.

## Items to reproduce

| item | result |
| --- | --- |
| `Session.handleEviction` after an undetected restore | Not reproduced. It needs a `priorIndex` above the fork, and such a client now leaves its session at the lease that precedes any refusal. |
| Logged acknowledgements meet shifted numbers under `replay` | Real for a number. An event's checksum now refuses it: `StreamsTest.acknowledgementOfAnotherHistoryRemovesNothing`. `acknowledge(sequence)` and a cursor's range had no checksums, and [now read them](bugs/replayed-acknowledgement-removes-other-event.md). |
| Claims before `onStart` are bound to no history | Real by reading. The binding now outlives a subscription, and is the first history before any: `GroupClientTest.acknowledgesNoNumberOfEarlierHistoryWithoutListener`. |
| `watch` syncs its cursor but not an output file, and exits in an outage | The exit was reproduced with an uplink that stalls for 20 s; the missing sync is from reading. The exit has `WatchAcknowledgementTest.repeatsAcknowledgementThatExpiredInOutage`, and the sync no test. It now syncs a regular file first, and repeats an acknowledgement that times out. |
| The penalty of `Allowance.charge` never ends | Reproduced: [shared-identity-stays-late](bugs/shared-identity-stays-late.md). |
| `ReplicaLinks.onFrame` throws after a standby link is dropped | Not reproduced. It needs a formerly used link whose queue is within 35 bytes of its 2.1 MiB. A guard now returns. |
| Others | [Holes in `readHistory`](bugs/read-history-has-holes.md), [`sendCommand` and epochs](bugs/send-command-outlives-epoch.md), [`publish` on a thin link](bugs/publish-outruns-thin-link.md), [a frozen client](bugs/frozen-client-delivers-expired.md). |

## Rules in detail

### Streams

A subscriber accepts an event on 3 equal copies, and a gap up to the third-highest position that
members claim. A subscription's filter compares bytes at fixed offsets. Members send a range in place of the events that it excludes, which counts
like a gap. They send every 256th event regardless, since a cursor needs an agreed log position.

An acknowledgement has a range of sequence numbers, a latest timestamp, and optionally the CRC-32C of each event. It
removes only the events that match all of these, and is refused if the event at the end of its range does not. A replay keeps
numbers and timestamps, so the client always sends checksums. For a range it first gets them with the ordered read `READ_CHECKSUMS`.
`READ_SEQUENCES` returns the numbers of the same events, from which `watch` tells the removals before its start from later ones.

### When the cell begins another history

`acknowledge(sequence)`, and the grid application's [claims and results](../docs/concepts/grid.md#commands-to-substations), are bound to
the history whose events the outbox listener receives. `bindToOutbox(options)` does the same for your own messages.
A thread that may lag behind the listener should name the event itself: use `acknowledge(events)`, and put the event's
time in your own messages. `acknowledge(sequence)` fails with `HistoryChangedException` instead of removing events if the listener
has not reached the number, or if it was also given that number before a change, it was not acknowledged then, and the caller is outside the listener's
call. A later number removes those events too. Every
acknowledgement is logged with the checksums of its events, so a replay removes no event that has changed.

### Commands to substations

Command numbers repeat after a format, a forced cold start, a restore and a replay. A claim or a result therefore carries
its command's expiry and checksum, and the group refuses it if the command with that number has others. Pass both to `publish` as `watch` prints them,
and in Java use `new CommandClaim(issued)` and `new CommandResult(issued, status, detail)`. The group refuses a number alone, also in a
new cell, which it cannot tell from one that was formatted again. `GridClient` adds both if an outbox listener of the same
`ClientRuntime` was given the command, and the group stream still has the message as the program wrote it:

| the sender | the number means |
| --- | --- |
| is in the outbox listener's call for that command | that command |
| is another thread | the command that the listener was given; it fails if an earlier history's command with that number has no result |

The first result is final: a second is answered `duplicate`. The group stream has only granted
claims and first results. A command whose substation stays away gets none. If the console's outbox
is full, the result is still recorded, and `read --history` or `GridClient.readCommand` returns it.
