# An alarm was raised twice across a restart

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** An interrogation raised an alarm, the gateway was restarted, and the buffered event raised
it again.

**Cause.** The record of inferred alarms was in memory.

**Fix.** The point's row has the time of an inferred alarm until a report or another value follows. A new
connection takes it over for 10 minutes.

**Cost.** 8 bytes in such a row.

**Test.** `GatewayReplayTest.inferredAlarmSuppressesItsReportAfterRestart`.
