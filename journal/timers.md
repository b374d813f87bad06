# Timers

An application ran only when the log grew. A group whose only gateway was killed therefore [kept its points good](bugs/b19-good-quality-after-kill.md)
in the stream, and raised no alarm. Unless a number is given, the options were compared on paper.

## What makes a timer fire

| option | verdict |
| --- | --- |
| A periodic entry from the wormhole | At 100 ms it is 10 commits a second for each idle shard, and the trusted code grows. |
| A record that names the timers | Members whose clocks differ would name different sets, and 2 hostile votes could help 2 fast clocks to fire one early. |
| Any entry fires the due timers | Saves records in a busy group, but adds a second path, and work to each entry. |
| **An empty record, whose entry's timestamp decides** | Safety needs no member's clock. A wrong estimate costs an empty record or a delay. |

The record's subject was first a log index. A second restore of one backup would repeat a digest that the shard had committed, and a member
does not vote for that again. It is now the later of the last record's time and the epoch.

A member's estimate is its highest sample, advanced 1,000 ppm too slowly. The lease gives a sample every 5 s, so an idle group is up to 5 ms late, at no extra traffic.

## Once, also in a verified application

Removing a timer when it enters the queue was simpler. A queued call before it could then no longer cancel it, and an application would
behave differently in the two modes. So the row stays, the call checks it, and no record adds timers while any is queued. A rejected call has no effects, so the replica and the
worker's overlay remove its timer afterwards. Removing it before the call would lose it when a worker is interrupted and makes the call again.

## Two limits that timers bypassed

A reviewer (a model) found both by reading, and a scenario confirmed each.

**Throttles** did not apply, since a timer must not be dropped. But each hanging timer costs its group 2 s, and one record can queue 256, also for a revoked owner.
Behind 30 of them, only 4 had been decided after 8 s, and another client still waited. A throttled owner's timers now leave the queue and stay pending. Timers of views have
no owner, and [share one throttle](bugs/view-timers-are-not-throttled.md).

**Backpressure** held only requests back. While no checkpoint could commit, one repeating timer took a memtable to 36 MiB within 2.4 s, against a bound of 24 MiB.
A member now votes for a record only when it would vote for an ordinary request, and the memtable stays below 20 MiB.

## Starvation

A record takes the 256 earliest timers, so 256 that set themselves again for time 0 kept every other from firing
(`TimersTest.timersThatRepeatAtAPastTimeDoNotStarveALaterTimer` failed). Raising the due time to the call's time would have shifted the phase of
a periodic timer that catches up after an outage. So the row has a separate sort key, of 8 bytes, which only a timer's call raises.

## Delay in the simulator

From the due time to the entry's timestamp, in `TimerScenarioTest`, over both modes. A verified application's effects follow one commit later.

| case | timers | highest |
| --- | --- | --- |
| idle for 90 s | 2 | 4.9 ms |
| 2 members cast no vote, and the other 5 are rebuilt | 1,402 | 5.3 ms |
| 600 set together, of which half cancel the others | 600 | 18.9 ms |

On a `gridcast dev` cell on a busy, shared machine, in one run each: 100 timers of a verified jar, 150 ms apart and across a rebuild, were 3.6 to 25.7 ms
late, with a median of 7.2 ms. A killed gateway's alarm came 7.8 ms after its lease had expired, and its 10 points 10 ms later.

Seed 153 of `simulate --timers --verified` failed in the simulator's own observer of compactions, which took a chunk that starts with `0x83` for a record's header.

## The gateway's lease

The grid application had kept its own table of deadlines, which each update read. A plain update now makes 1 get instead of 2. The gateway's requests for pages of stale points and
`broadcastEventAs` are deleted, since a timer's call runs as its owner.

| the timer | cost for each live gateway |
| --- | --- |
| fires, finds the lease renewed, and is set again | a record every 20 s: 200 a second for 4,000 gateways |
| is moved by every message | a timer's rows for each frame |
| **is moved once it is 10 s behind the expiry** | those rows every 10 s, and no record |

The stream gets the flag at the lease's end, and not after the 4 s of a read. A saturated link also misses heartbeats, and each such pause would publish all points twice.

## Rules in detail

An application's [timers](../docs/reference/state-machine.md#timers) are rows of its group's state. No entry is committed until one is due.

1. Each member estimates the agreed time from its wormhole's entries and lease certificates.
2. When the earliest timer is due by that estimate, the member votes for an empty `TIMER` [record](../docs/concepts/protocol.md#verified-execution). The record's subject is
   replicated state, which each such record changes. So correct members vote for the same digest, and a repeated record is ignored.
3. The wormholes' timestamp of the committed entry decides which timers are due. A record that comes early fires nothing, and the members vote again.
4. The due timers' calls enter the queue, which a direct application applies at once. No further record is needed until they have left it.
5. A call is skipped if an earlier one has cancelled or moved its timer, or if its owner is throttled. That owner's timers are due again when the throttle ends. Otherwise the timer is removed, whatever the call's outcome.

Hostile members choose no timestamp, and the 4 correct members need none of their votes.
