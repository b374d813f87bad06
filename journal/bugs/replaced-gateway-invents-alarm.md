# A replaced gateway raised a change that never occurred

**Found by.** An independent tester (a model) of [the fix for its polled alarms](replaced-gateway-drops-inferred-alarms.md), in 2 of 2 runs.

**How it showed.** The uplink was cut during the first interrogation, with 500 = 0. A second gateway took over, and the point tripped. When the uplink returned, a late alarm
500 = 0 followed.

**Cause.** The frame still waited for the stored value. That was read after the takeover, so the old polled value was compared with the successor's newer one.

**Fix.** `UnfencedAlarms` records each alarm that is inferred from a value which was read outside the lease's 3 s of exclusion. A replaced gateway omits those if the
successor has committed any report. Otherwise it keeps them, [which is wrong after a first value or a drift](successor-baseline-invents-alarm.md). A report of the same change keeps the alarm.

**Still open.** The value before the takeover is gone by then. So an unreported change raises no alarm if only that unacknowledged frame shows it, it is undone before the
successor's interrogation, and the successor raises some other alarm. The gateway then reads the same value and report count as in the case above. Telling them apart
needs each point's last alarm in the stored row, which was not built.

**Test.** `GatewayOutageTest.replacedGatewayInfersNoAlarmFromChangeThatSuccessorHasStored`. `replacedGatewayRaisesInferredAlarmThatReportConfirms` and
`replacedGatewayInfersAlarmIfSuccessorHasRaisedNone` guard the alarms that must remain. `replacedGatewayInfersAlarmIfSuccessorHasRaisedOneAtAnotherPoint` is expected to fail.

**Outcome in 0.4.0.** Fixed. The group accepts a replaced connection's records as late, and compares them with that connection's own or an earlier reading. See [the gateway as a pipe](../gateway-pipe.md).
