# A change with the time tag of an equal one was taken for its replay

**Found by.** Independent testers (models): the first two cases from reading, the third on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A point changed several times with one time tag, and alarms were missing:

1. A replaced gateway held on, off and on, and its successor had committed the first.
2. A gateway had committed the first, and the next connection got the others.
3. A gateway had committed on and off, and the next connection got on and off again. With 6 changes for each tag and a reconnection among them, 12 of 48 alarms were lost.

**Cause.** Equal reports have one fingerprint. `LateAlarmPublisher` omitted both for one commit, and `ReplayFilter` matched the second with the first.

**Fix.** A committed fingerprint omits one late alarm. A match is a possible repeat if it directly follows a new report with its point and time tag. So is a match of an
acknowledged report, if it differs from the point's last report and has that one's time tag. The third case then raises 48 of 48.

**Cost.** An outstation with an event queue for each gateway replays acknowledged reports. If such a replay starts with a point's last pulse, and that has one time tag, it is
raised again with `possible_repeat`. After an older acknowledged report, the rest is dropped as before.

**Still open.** The third case loses alarms if the acknowledgement of the first pulse is unverified. No fix is possible there within the promise that a 56-bit time tag identifies a
replay. The gateway commits on and off, acknowledges them, and the connection ends before the test frame is confirmed. Either the acknowledgement was lost and the outstation replays the
pulse, or it arrived and the point pulses again with that tag. The frames are equal; `GatewayRestartTest` requires no alarm for the first, and the second needs two.

The match is also dropped if a polled value has replaced the stored time tag before the reconnection, which needs one tag to outlast an interrogation. In both forms, the
interrogation raises a last change. The dropped match of a polled point also drops [the following pulses that have a later time tag](scanned-point-drops-other-chatter.md).

**Test.** `GatewayChatterTest`, `GatewayOutageTest.committedFingerprintExcludesOneOfTwoEqualReports` and `reportWithTimeTagOfPrecedingNewReportIsNotDroppedAsReplay`.
`GatewayChatterTest.raisesPulseThatEqualsOneWhoseAcknowledgementIsUnverified` and `raisesPulseThatFollowsPulseOfScannedPointWithEarlierTimeTag` are expected to fail.

**Outcome in 0.4.0.** Fixed. Every report at an alarm address raises an alarm, and doubt only labels it. See [the gateway as a pipe](../gateway-pipe.md).
