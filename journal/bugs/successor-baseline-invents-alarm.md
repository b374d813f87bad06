# A replaced gateway infers an alarm from a value that its successor stored without one

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs of each case.

**How it showed.** The uplink was cut during the first interrogation, and a successor stored another value without an alarm: the point's first value, or a measurement's
drift. When the uplink returned, a late alarm with the old value followed. It has `possible_repeat` and `not_topical`, and does not change the point.

**Cause.** [The earlier fix](replaced-gateway-invents-alarm.md) takes an unchanged report count for unchanged stored values. `Kind.ALARM_BASELINE` is not counted.

**Still open.** One fix was tried and reverted: with up to 512 alarm addresses, the first connection reads them all, and each first interrogation waits for the last
page. Both cases then raised no alarm on a real cell, in one run each. But three tests failed:

- `GatewayOutageTest.replacedGatewayInfersAlarmIfSuccessorHasRaisedNone` lost its alarm, since its point is stored after that read;
- `GatewayTakeoverTest.readsOnlyStoredPointsThatFramesNeed` read 500 points instead of 1;
- `TelemetryPublisherTest.prefetchAdvancesWhileNewMeasurementsAreReported` requires the interrogation once the last page is requested.

More than 512 addresses would also keep the bug. The row's lease cannot decide: the successor's interrogation rewrites each row, changed or not, and `StoredReading`
does not carry it. Omitting each alarm from such a read would lose real alarms to avoid flagged ones.

**Test.** `GatewayOutageTest.replacedGatewayInfersNoAlarmFromFirstValueThatSuccessorHasStored` is expected to fail.

**Outcome in 0.4.0.** Fixed. The group accepts a replaced connection's records as late, and compares them with that connection's own or an earlier reading. See [the gateway as a pipe](../gateway-pipe.md).
