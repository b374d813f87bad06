# A cyclic value hid a report that had expired

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A report of 140 expired in an outage of 10 s. The cyclic value 140 behind it committed, so
the next interrogation found no change, and no alarm was raised.

**Cause.** Later values of a point waited only behind an inferred alarm. A report that failed was left to the
outstation's replay.

**Fix.** Inferred alarms are numbered like reports, and a point's numbered and unnumbered updates are never in
flight together. After a connection ends, the gateway reads the committed count, sends the remaining reports
again, and only then releases the lease.

**Cost.** A takeover waits for the received alarms: up to 12 s for a full window at 64 kbit/s, and 1.5 s at a
stop.

**Test.** `GatewayRefusalTest.cyclicValueDoesNotHideReportThatExpired` and
`commitsPulseThatExpiredAfterConnectionHasEnded`.
