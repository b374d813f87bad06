# A stop dropped late alarms without a log line

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A replaced gateway held 240 alarms at 64 kbit/s when it got SIGTERM. It raised 80, and did not mention the others.

**Cause.** The late alarms had 1.5 s of the stop's 4.2 s, and went 16 in each round trip.

**Fix.** They have the whole time, and go 256 at once, since no claim or renewal follows. The log has the point and value of each alarm that remains. It also has those
of a gateway that is stopped before it has learned whether it was replaced.

**Still open.** The gateway must exit within 5 s and keeps nothing on disk. So alarms that the link cannot carry in that time, as during an outage, are only in the
log, unless the outstation sends them again. Frames that still wait for a stored value have no alarms yet, and are not logged.

**Tried and failed.** In a prototype, a stopping gateway went on for up to 60 s more while it had uncommitted alarms. An outstation without an event buffer sent a pulse during a
cut of the uplink, and SIGTERM came 2 s into the cut. Each case ran once, on a `gridcast dev` cell:

| gateway | outage | exit after | alarms of 2 |
| --- | --- | --- | --- |
| present | 20 s | 4.6 s | 0 |
| prototype | 20 s | 18.7 s | 2 |
| prototype | 80 s | 64.6 s | 0 |

It breaks the promised exit within 5 s, on which a restart or a supervisor's timeout can depend, and still loses the alarms of a longer outage. No fix keeps both promises:
if the outage outlasts the 5 s and the outstation has no buffer, the process's memory is the only copy at its exit.

**Test.** `GatewayOutageTest.stopRaisesLateAlarmsUntilItsDeadline`, `stopLogsLateAlarmsThatRemainAtItsDeadline` and `stopDuringOutageLogsUncommittedAlarms`.
`stopDuringOutageLosesNoAlarm` is expected to fail.

**Outcome in 0.4.0.** Fixed. A stop syncs the uncommitted records to the spool, and the next start commits them. See [the gateway as a pipe](../gateway-pipe.md).
