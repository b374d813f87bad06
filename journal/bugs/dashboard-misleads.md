# Four parts of the dashboard misled

Found by an independent tester (a model), in a browser.

| symptom | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| One stall flattened the latency plot for an hour, beside a text that read as an improvement. | The axis was linear, and a stalled group has no latency. | A logarithmic axis. The text names the peak, and says "at least" for a minute with an outage. | `DashboardTest.browserPlotsLatenciesBesideStallAndNamesOutage` |
| A move showed a dip in the rate. | The sum omitted a group without two readings from one replica. | The sum is unknown for that interval. | `GrowthTest.rateIsUnknownForIntervalOfMove` |
| One silent wormhole was listed as an outage. | Two alarms of a single host had that kind. | They are a failure and an alarm. | `HistoryTest.listsNoOutageForOneWormhole` |
| A refresh cleared selected text. | It replaced all nodes. | `updateChildren` changes only those that differ. | `DashboardTest.browserKeepsSelectedTextWhileDurationsChange` |

Counting a moved group from 0 in its new shard was rejected: after a move back, the replica still has its earlier count, which would plot as a spike.

**Cost.** The rate has a gap of one or two intervals after a move or an added group, and for as long as a whole cell does not answer.
