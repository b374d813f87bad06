# A new report with an unchanged time tag was dropped

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A breaker became invalid for the second time, with its old time tag, 10 s after a
reconnection. It stayed good, with no alarm.

**Cause.** A stored fingerprint with a time tag matched any number of times, for the whole connection, and a
dropped report was never checked against the stored value.

**Fix.** Each fingerprint matches once, and drops a report only while a replay is due. Later it marks a
possible repeat. If a point's last dropped report differs from its published value, the point becomes
`not_topical` and the gateway interrogates, which also raises the alarm.

**Cost.** Within those 5 s, a pulse whose time tags equal those of committed alarms is still taken for their
replay.

**Test.** `GatewayReplayTest.raisesLaterReportWithUnchangedTimeTag` and
`interrogatesAfterDroppedReportThatDiffersFromStoredValue`.
