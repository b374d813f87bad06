# The dashboard counted 4 late messages of 151

Found by an independent tester (a model), with 25 messages/s and 4 replicas stopped for 6 s. With 5 stopped, the count did not change at all.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| A replica counted requests, and one holds up to 256 messages. | It counts messages. |
| A client sends 4 requests, and queues the rest. Those arrive after the stall, and are answered at once. | After a full window of late requests, `LateMessageCounter` takes the next messages as submitted at a steady rate during the stall. |
| A stopped replica saw a request arrive when it resumed. | If its shard committed nothing meanwhile, `StallDetector` dates those requests from the stop. |
| A request that was dropped after 10 s never counted. | It counts at the drop, and not again at its reply. |
| After a move, the dashboard hid the new shard's count until it passed the old one's. | It keeps a reading for each shard. |

An exact count needs the time of submission in each request. That changes the protocol, and lets any client state a figure, so it was rejected.
Dating all requests of the first 100 ms from the stop counted 20 for 11; only one window can have waited in the socket.
Taking only the messages of the next 200 ms as queued counted 108 of 170 on a real cell, since `publish` sends its queue over many round trips. It is now 1 s, and three stalls counted 147, 146 and 146, for 160, 151 and 152 at the input of `publish`.

That second made a stall of 13 s count 255 for 249, since the queue's first messages had timed out, and the test's upper bound was widened instead. It also counted 187 for 4 if a burst followed the stall.
A request's expiry is its first message's submission plus a lifetime, so the difference of two expiries now dates the queue's start, and shows a request that was not queued. The strict bound is back.
That [omitted the queue of `publish`](late-count-omits-queue-of-publish.md), which is fixed too.

**Open.** A message that times out in a client's queue reaches no replica, so no replica can count it, unless the protocol lets clients state a figure. With different lifetimes in one session, the count is the earlier estimate.
Most of the queue of a client that its window of bytes holds back is unknown too.
A replica notices its own stop by a missed deadline, which can be 1 s away, so a shorter stop of 5 or more replicas can still be missed.

**Tried for the drain, and failed.** A prototype dated each queued input by the rate of the 4 late requests, and counted it if its reply came 200 ms after that date. In the simulator, with a stall of 6 s:

| inputs | true count | today | prototype |
| --- | --- | --- | --- |
| steady | 160 | 146 | 148 |
| Poisson, 8 of 10 seeds | 145 to 169 | 7 to 14 too few | unchanged |
| Poisson, the other 2 | 183 and 147 | 163 and 133 | 193 and 160 |

It gains nearly nothing, and can count messages that were in time, since that rate is from 3 intervals.

**Why no replica can be exact.** Take two runs of `publish` with one stall. In the first, its lines arrive steadily. In the second, each line after the 16th arrives just as the window admits it.
The client submits the same messages at the same times, so every replica has the same inputs, but only the first run's lines are late. A message that times out unsent likewise equals one that was never submitted.

**Tests.** `LateCountScenarioTest` compares the count with a client's, to within 5 messages and those never sent; before, it was 0 or 4. Its case with those never sent is expected to fail. That with inputs that become late while a backlog drains passes since the [window of 12](../flow-control.md) shortened the drain; a longer drain is still undercounted. `LateMessageCounterTest`, and `GrowthTest.lateCountContinuesAfterMoveAndMoveBack`.
