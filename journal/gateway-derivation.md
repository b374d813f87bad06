# The group derives a gateway's points and alarms

**Problem.** The gateway of 0.3.0 read stored values, guessed from timing which frames were replays, and sent one `PointUpdate` for each
object. About 20 open bugs lost or invented alarms. The new gateway only appends frames to a log. This entry has the decisions on the
group's side, which the design's model had left on paper.

## The cost of a frame

`experiments/frame-cost/FrameCost.java` applies frames of 127 single points to a sorted map. For 0.3.0, the same program sent 127 updates with
an origin to the uninstrumented application. JDK 25, three alternating runs, on a shared machine with a load average of 36:

| | 0.3.0 | one append |
| --- | --- | --- |
| request payload | 3,302 B; 5,334 B for alarms | 302 B |
| result, from each replica | 3,300 B | 23 B |
| CPU, interrogated values | 158, 144, 158 µs | 100, 180, 212 µs |
| CPU, 127 alarms | 373, 469, 429 µs | 248, 277, 289 µs |
| CPU, one ordinary update | 566, 621, 656 ns | 640, 844, 657 ns |

Raw ASDUs would be smaller still, 136 B for this frame. They were not built: decoding needs time zone tables, the clock and `Float.toString`, and all three
differ between replicas. So the gateway decodes, and an object takes a flag byte and what is unusual about it: 2 B for a status, 9 B for a float.

An append has at most 512 objects. The most expensive one, alarms at scattered addresses that each get a named point, is priced at 34.6 ms of the
call's 50 ms (`GridLimitsTest`). A whole window of 1,524 objects would exceed the limit on every retry, and block the log.

An interrogation of 6,000 points took these times on a `gridcast dev` cell, from the request to the gateway's receipt of the termination, with k=12.
Three alternating runs, on the same machine at a load average of 35 to 90:

| seconds | 0.3.0 | appends |
| --- | --- | --- |
| floats, the cell's first interrogation | 0.85, 0.89, 0.63 | 0.52, 0.44, 0.67 |
| single points | 0.28, 0.72, 0.40 | 0.24, 0.19, 0.20 |
| floats | 1.04, 0.84, 0.73 | 0.45, 0.41, 0.38 |
| scattered floats, beside another substation's 80 updates/s | 0.77, 0.96, 0.92 | 0.38, 0.53, 0.42 |
| single points, 64 kbit/s and 50 ms | 25.7, 30.6, 25.8 | 3.3, 3.3, 3.2 |
| floats, 64 kbit/s and 50 ms | 28.6, 29.4, 27.7 | 9.0, 9.4, 9.0 |

We expected a loss in the busy group, since 0.3.0 got 20 µs of free work for each point and an append gets it once. It did not show at this size.

## One stream event for each object

The design published a frame's updates through `setStreamPayload`, as one event. The manual tells readers of `watch` to compare `sequence` after a
restart, so such a reader would drop 126 of 127 lines, and a Java follower that tests for `PointUpdate` would see none. `Transaction.appendStreamUpdate`
therefore adds one event for each object. The append's own event is a `ConnectionStatus`.

The same method lets the group publish the points of an ended connection as `not_topical`, 256 for each message of a gateway. In 0.3.0 each point
crossed the uplink twice for that.

## Limits

A call cannot ask how much room is left, and a rejection discards all of it, so one new point could have blocked a log for ever.

- Appends are essential. 65,536 points of the largest row take 14.7 MB by calculation, within the reserve of 16 MiB.
- Another program with the substation's bundle can still exhaust the reserve. The gateway then sends `withoutGrowth()`, which evicts an old
  reading for a new one and skips the history.
- A value that cannot be stored has no baseline. At an alarm address it always raises a labelled alarm, so a cyclic one repeats each cycle.
  The alternative, raising only reports, loses a trip that only scans show.
- The group keeps 256 cursors. Keeping one until its `End` is unbounded, since a killed gateway sends none. An append instead carries the highest cursor that
  its sender was told. That also covers a restore, which sets the group's cursor behind records that the gateway has discarded.

## Differences from the model

A throwaway program fed 1,578,731 random records (3,000 seeds, with late, repeated and skipped indexes) to the model's `Application` and to this
one. Every alarm, label, value and quality matched. These cases are outside the model:

| case | rule | reason |
| --- | --- | --- |
| a 24-bit or invalid time tag | unlabelled only if settled, and the point has no untagged report on this connection | taken for untagged, a double transmission would raise two unlabelled alarms |
| a tag with `ambiguous_time` | also needs a settled connection | its replay can resolve to an hour later, and so exceed the highest tag |
| a clean `End` at index 0 | inherits its predecessor's clean end | each refused attempt would otherwise cost 40 s of settling |
| a program's value at a gateway's point | is the baseline if there is no reading, and keeps the readings | the rows of 0.1.0's gateway look like a program's |

## The alarm of a killed gateway

[b19](bugs/b19-good-quality-after-kill.md) rejected a scan before every operation. Now each lease has one timer row, and one more row holds the
earliest time. An update costs one more get; the table above puts that within the noise of a busy machine, at 1 to 220 ns. A renewal does not move the
timer, so a live gateway's timer fires once in about 19 s.

The timer runs in another client's call, which pays for its growth, and in a full group that would refuse every later update. The timer's row is
therefore as large as the history row that replaces it. It sends no outbox event, since an unknown recipient would reject the call.

An expired lease could be renewed in 0.3.0. It now ends, so that a connection has one alarm and one end. The alarm is an ordinary one on the point
`gateway/connected`, and not a new kind of event, so existing consoles show it unchanged. A group with no updates at all raises it only at its next view.

At first that alarm had the sender of the call that fired the timer. A review showed that it then counted toward that client's share of the stream:
200 large alarms of another substation evicted it (`GridLimitsTest`). Firing timers only in views would avoid that, but delay the alarm until the next
rebuild. `Transaction.broadcastEventAs` gave it the lost substation as its sender instead, until [timers](timers.md) replaced both.

## Beside other clients

An append of a full frame can cost more than the 2 ms that a call gets in an exhausted log entry. That rejection had the wording of a permanent one, at which a
gateway closes its connection, so other clients' load could raise a lost-connection alarm. It is now `not applied`, as the manual already said.

One append can raise 508 alarms from 1 KB, so we suspected a way past the limits on operations. One run of 12 s for each row, on a `gridcast dev` cell at a load
average of 50, with a second substation raising 10 alarms a second:

| the first substation sends | its alarms a second | the second's alarms reach a console in: median, maximum |
| --- | --- | --- |
| nothing | 0 | 23, 125 ms |
| single alarms | 5,168 | 30, 62 ms |
| the cheapest appends | 10,414 | 26, 278 ms |

The work prices hold it to twice the rate. The run of appends came first, on replicas that had not yet compiled that path.

## Quality after a data loss

The model has no end of initialization and no malformed frame, and its rule for quality ignored both. Heartbeats went on, so a value from before the loss
stayed good while the outstation refused the interrogation, or while repeated losses delayed it by up to 15 min. A point that the restart had given another type
kept its old value as good for the whole connection. `DataLossScenarioTest` failed in all three ways.

| option | outcome |
| --- | --- |
| withhold heartbeats until the interrogation is answered | not built: a retyped or removed point would become good again |
| every loss invalidates the earlier readings | not built: one malformed frame in each interrogation would keep the points before it `not_topical` for ever |
| only a loss that can hide a change does | chosen. The lease holds the lowest valid loss count, so a read needs no further row |

The cost falls on an outstation that keeps sending malformed reports: its points are `not_topical` from each one to the next interrogation. That backoff therefore ends at 30 s.

## Rules in detail

### Alarms

| the alarm comes from | it has no label if |
| --- | --- |
| a report without a time tag | the connection is settled |
| a report with a 56-bit tag | the tag is the point's highest so far, and at most an hour ahead. With `ambiguous_time`, the connection must also be settled |
| a report with a 24-bit or invalid tag | the connection is settled |
| a tagged report of a point that has had an untagged one on this connection, or on any before settling, as in the standard's double transmission | never |
| a polled value | never |
| a connection that had lost its lease by the commit | never. Such a late alarm can follow newer ones |

A point keeps a value for each of its last 4 connections. A late polled value is compared with that of its own or an earlier connection, and
raises an alarm if that is gone.

### Frames at a limit

No limit drops a gateway's frame:

| limit reached | what happens to the frame |
| --- | --- |
| the share of `state_mib` | it is stored in the substation's reserve, new points included |
| the number of points, or the reserve | a value that needs more room is not stored, and the gateway logs its point. It still reaches the group stream, and at an alarm address it always raises a possible repeat. Without a reserve, the history omits the alarms, and a new connection is refused |
| its connection is no longer retained, or is from before a format or a restore | it is published in the same way, and not stored |
| the [work limits](../docs/reference/limits.md#work) | the gateway sends it again |
| a stream's size | it is added; the stream [drops old events](../docs/reference/limits.md#shared-streams) and reports the gap |

### Source times

A 56-bit tag has the years 1970 to 2068.

| the tag | its offset in `--time-zone` | `ambiguous_time` |
| --- | --- | --- |
| has the bit | summer time | no |
| lacks it in winter, or standard time would be over 30 minutes ahead of the gateway's clock | by the zone's rules | only in the repeated hour of autumn |
| lacks it in the first 3 days of summer time, or in the repeated hour | standard time | yes |
| lacks it in the rest of summer | summer time | yes |
