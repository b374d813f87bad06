# A replaced gateway dropped the alarms of polled values

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** During a cut of the active gateway's uplink, a point pulsed in background-scan values, and a scan overtook the report of another. The standby took
over, and neither trip was raised. Cyclic and interrogated values lost their alarms in the same way.

**Cause.** `UpdateQueue.listUncommittedAlarms` kept only alarms with a fingerprint, which a polled value lacks. The report that follows such a value raises no alarm.

**Fix.** Every uncommitted alarm goes to `LateAlarmPublisher`.

**Cost.** If the successor also finds the change, or gets its report, the late alarm is a duplicate. It has `possible_repeat`.

**Test.** `GatewayOutageTest.replacedGatewayRaisesAlarmsOfPolledValues`.
