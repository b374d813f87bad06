# A replaced gateway dropped the alarms that it had received

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The shared uplink of two gateways was cut for 25 s, just before a pulse at an outstation without an event buffer. If the standby reconnected first, the
pulse raised no alarm, and nothing was logged: 2 of 4 times. A single gateway lost none.

**Cause.** The standby's probe ended the expired lease. `TelemetryPublisher.drainReports` then gave up, since the group refuses the points of a replaced lease.

**Fix.** `LateAlarmPublisher` raises the remaining reports with the new update `LateAlarm`, which needs no lease and changes no point. An outstation with a buffer replays the
same reports to the successor. So the publisher first waits for the successor, and omits each report whose unique fingerprint has been committed.

**Cost.** Such an alarm has `possible_repeat` and `not_topical`, and can follow newer ones. It is a duplicate if the outstation replays it without a 56-bit time tag, or
only after the successor has published the point. The group stream has a further type of update.

**Test.** `GatewayOutageTest.replacedGatewayRaisesAlarmsThatOutstationDoesNotReplay`, `replacedGatewayDoesNotRaiseReplayedAlarms` and `stopRaisesAlarmsWithoutWaitingForSuccessor`.
