# Expiry, replays and slow calls in the queue

A review of verified execution found the first three defects below. The first two came from a rule that was judged at a request's commit, while the
request now applies at a later entry.

## A request applied after its expiry

The first version checked the expiry at the commit alone, since later reads wait behind the request. But subscribers do not: they got
a multicast or an event with the decision's fresh timestamp. On real processes, an update with an expiry of 500 ms, queued behind a
hung call, was applied after 1,964 ms. A lost quorum or a worker that does not load made the delay unbounded.

| option | outcome |
| --- | --- |
| Check when a round opens. | Not built. A round can stay open for any time, so the delay stays unbounded. |
| Check at the decision, and apply a result up to its first expired call. | Strict, but by itself it cannot drain a backlog: the head is always about to expire, so it cuts every result at its first call. |
| The same with a constant margin. | Not built. It fails in the same way once a round takes longer than the margin. |
| The same, with a margin that doubles from 16 ms over consecutive cut results. | Chosen. `QueueExpiryTest` drains 1,000 requests whose expiries are 10 ms apart, with rounds of 150 ms. |

The first attempt advanced the margin before it applied the result. A call within the margin then expired, and its effects were
given to the next call. The margin now follows the result, and a randomized test checks that each applied call saw its predecessor.

A client can time its expiries so that every second round is computed again, with an empty row cache. That adds a round or two to
other clients' latency, and was not measured.

## A replay dropped confirmed writes

A verified version that replaces a direct one in a replay finds requests without records, and queues them. Their senders had
confirmations, but a `THROTTLE` refused all but each sender's first, and a cold start expired them. The strict expiry would have dropped all.

The log does not mark a replay. It is recognized as a view without members while no record has decided a round since a direct
version ran. What is queued then applies as of its own entry, and no throttle refuses it. A power failure before a verified version's
very first decision looks the same. Its requests had committed in time, and their expiring events are delivered as expired.

## One client held the worker half of the time

A call was charged at most 400 ms, and a throttle of 1 s ended before its exempt call did. The backlog now counts the whole call, and a
slow exempt call extends its throttle. Charging every slow round in replicated state was rejected: a round is also slow while it waits
for a worker that another client's call has ended.

One console sent a call of 1.5 s every 2 s for 30 s, beside 20 plain calls a second. One run each, on a shared machine:

| version | its share of the worker | plain calls over 200 ms |
| --- | --- | --- |
| before | 50% | 268 of 596 |
| after | 30%, with its unthrottled first call | 159 of 596 |

## A split request was told the wrong position

A recorded history showed a fourth defect: 113 of 356,445 results had a later index than their own events. A reply had only the last
decision's position, so a program that read a value and then followed the stream from that index missed an update. The simulator's
checker had allowed it. A reply now lists its earlier parts, and the checker requires the exact index again. Other replies keep their bytes.
