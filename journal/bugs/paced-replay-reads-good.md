# A paced replay made old values read as good

**Status.** Fixed. Found by an independent tester (a model), with lib60870 without threads, which sends one queued ASDU for each tick.

**Symptom.** The outstation had buffered 900 values, and sent one every 50 ms. The connection settled after 4 s, and 80 of 132 reads were good and up to 801 s old. Nothing was logged.

**Cause.** A heartbeat took an open window as proof of an empty queue.

**Fix.** `BacklogDetector` compares the rate of the time tags with that of the local clock, and there is no heartbeat until 5 s after the offset has last moved by 2 s.
So the connection does not settle, as on a saturated link. A settled connection needs two such steps in one direction, since a clock that was set or a delayed frame gives one.

| considered | why not |
| --- | --- |
| Only log it. | The value would still be wrong. |
| Detect only tags that advance faster than real time. | The replay of a burst advances slower, and was as wrong. |
| Compare the tags with the gateway's wall clock. | An outstation whose clock is behind would never settle. |
| Use every tag, not only a new maximum. | A concentrator of devices with different clocks would never settle. |

**Limit.** A backlog without time tags, or whose tags advance at about real time, looks like a clock's offset. That remains an [assumption](../../docs/concepts/gateway.md#what-the-gateway-assumes-of-an-outstation).

**Found beside it.** The link closed at an I frame before STARTDT's confirmation, at a repeated confirmation and at the outstation's own STARTDT, which lib60870's master accepts.
`Float.toString` gave 33554448 other digits on JDK 25 than on 17. A counter's adjusted bit was dropped. An address that accepted connections and sent nothing was retried for ever, although its host had another.

**Tests.** `QualityScenarioTest.valueOfPacedReplayIsNotTopical`, `pacedBacklogOnSettledConnectionMakesPointsNotTopical` and `coarseTimeTagsKeepPointGood`, `LinkLayerTest`, `MonitorTypeTest`, `SocketOutstationPortTest`.
