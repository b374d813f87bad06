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

The time of submission in each request was rejected, since any client could then state a figure at any time.
Dating all requests of the first 100 ms from the stop counted 20 for 11; only one window can have waited in the socket.
Taking only the messages of the next 200 ms as queued counted 108 of 170 on a real cell, since `publish` sends its queue over many round trips. It is now 1 s, and three stalls counted 147, 146 and 146, for 160, 151 and 152 at the input of `publish`.

That second made a stall of 13 s count 255 for 249, since the queue's first messages had timed out, and the test's upper bound was widened instead. It also counted 187 for 4 if a burst followed the stall.
A request's expiry is its first message's submission plus a lifetime, so the difference of two expiries now dates the queue's start, and shows a request that was not queued. The strict bound is back.
That [omitted the queue of `publish`](late-count-omits-queue-of-publish.md), which is fixed too.

**The long stall.** With 100 messages/s and 4 wormholes stopped for 20 s, a client had 2,003 late messages, and the replicas counted 7. A message that expires in the client's queue reaches no replica, and the estimate ended with the session.
So a client now counts the late messages of each stall of 1 s or more. It sends that number in a `LateReport` 1 s after its next result, and at most every 5 s. For each client, a replica takes the greater of its own count and the reports.
In that scenario on a `dev` cell, the client then had 1,996 late messages, and the dashboard and all 7 hosts' metrics showed 1,996.

| option | why not |
| --- | --- |
| Report only the unsent messages, and add them | The estimate for those that were sent is lost in a long stall too. |
| Count only reports | A client that exits in the stall would count nothing, and no client sees what waits in the input of `publish`. |
| Take any report | One client's bad link, or one false report, would raise the critical alert. A replica takes reports only for 60 s after it has counted a late message of that group itself, or was stopped, and at most 1,000,000 for a client in that time. |

**It is a lower bound,** and the page and the metric's help say so. Unknown are the queue of a client that gets no further result, and a stall in which 5 or more replicas restarted. Within the 60 s, a hostile client can overstate its own part.

**Tried for the drain, and failed.** A prototype dated each queued input by the rate of the 4 late requests, and counted it if its reply came 200 ms after that date. In the simulator, with a stall of 6 s:

| inputs | true count | today | prototype |
| --- | --- | --- | --- |
| steady | 160 | 146 | 148 |
| Poisson, 8 of 10 seeds | 145 to 169 | 7 to 14 too few | unchanged |
| Poisson, the other 2 | 183 and 147 | 163 and 133 | 193 and 160 |

It gains nearly nothing, and can count messages that were in time, since that rate is from 3 intervals.

**Why no replica can be exact.** Take two runs of `publish` with one stall. In the first, its lines arrive steadily. In the second, each line after the 16th arrives just as the window admits it.
The client submits the same messages at the same times, so every replica has the same inputs, but only the first run's lines are late. A message that times out unsent likewise equals one that was never submitted.

**Tests.** `LateCountScenarioTest` compares the count with a client's, to within 5 messages, for stalls of up to 25 s, of replicas and of wormholes. `countIncludesMessagesThatTimedOutInTheClientsQueue` was expected to fail. `LateMessageCounterTest`, and `GrowthTest.lateCountContinuesAfterMoveAndMoveBack`.
