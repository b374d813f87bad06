# A stop dropped late alarms without a log line

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A replaced gateway held 240 alarms at 64 kbit/s when it got SIGTERM. It raised 80, and did not mention the others.

**Cause.** The late alarms had 1.5 s of the stop's 4.2 s, and went 16 in each round trip.

**Fix.** They have the whole time, and go 256 at once, since no claim or renewal follows. The log has the point and value of each alarm that remains. It also has those
of a gateway that is stopped before it has learned whether it was replaced.

**Still open.** The gateway must exit within 5 s and keeps nothing on disk. So alarms that the link cannot carry in that time, as during an outage, are only in the
log, unless the outstation sends them again. Frames that still wait for a stored value have no alarms yet, and are not logged.

**Test.** `GatewayOutageTest.stopRaisesLateAlarmsUntilItsDeadline`, `stopLogsLateAlarmsThatRemainAtItsDeadline` and `stopDuringOutageLogsUncommittedAlarms`.
`stopDuringOutageLosesNoAlarm` is expected to fail.
