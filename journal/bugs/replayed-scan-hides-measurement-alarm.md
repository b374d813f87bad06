# A replayed scan hid a measurement's change during an outage

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** While no gateway ran, a value rose from 0 to 500, and the outstation dropped that report. It replayed a buffered scan with 0, and the interrogation's 500 then raised no alarm.

**Cause.** Only a connection's first value of a measurement was compared, and later ones counted as drift. That first value may be older than the lost report. A buffered report had the same effect.

**Fix.** A possible replay leaves the comparison pending, unless it is a polled value that raises the alarm itself. In that case [the correcting alarm](replay-ends-measurement-alarm.md) follows.
The stored reading marks that with the data loss count -1, so the row's format is unchanged.

**A second case.** Another tester replayed a 0 over a committed 5 (`replayed-zero-hides-measurement-alarm`). That alarm makes no entry active, so no correcting alarm followed. A polled 0 now leaves the comparison pending too.
`noReplayHidesAnInterrogatedChangeOfMeasurement` tries every sequence of up to 3 replayed scans and reports of 3 values, after 2 baselines. 37 of its 686 cases failed before.

**Option not taken.** Comparing every value with an unverified one would raise [several alarms for a drift](restart-raises-drift-alarms.md).

**Cost.** If a report precedes the interrogation, a drift between them raises one labelled alarm.

**Tests.** `ValueOrderTest.replayedScanHidesNoChangeOfMeasurement` and `bufferedReportHidesNoLaterChangeOfMeasurement`, and the script in `fixes-of-clients`.
