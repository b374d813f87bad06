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
  like a later one. A running client also checks its last certificate's index, which needs no clock.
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
