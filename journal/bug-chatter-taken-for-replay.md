# A change with the time tag of an equal one was taken for its replay

**Found by.** An independent tester (a model), from reading. It was reproduced with a scripted outstation and the grid application in one process.

**How it showed.** A point went on, off and on with one time tag, and the last change raised no alarm, in two cases. A replaced gateway held all three, and its
successor had committed the first. Or a gateway had committed the first, and the next connection got the others.

**Cause.** The two reports have one fingerprint. `LateAlarmPublisher` omitted both for one commit, and `ReplayFilter` matched the second with the first.

**Fix.** A committed fingerprint omits one late alarm. A match that directly follows a new report with its point and time tag is a possible repeat.

**Limit.** Any other such match is still dropped, as the manual's table says. If it was the point's last change, the interrogation raises it.

**Test.** `GatewayOutageTest.committedFingerprintExcludesOneOfTwoEqualReports` and `reportWithTimeTagOfPrecedingNewReportIsNotDroppedAsReplay`.
