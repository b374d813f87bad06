# A replayed scan ended the active alarm of a measurement

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** The standby's interrogation raised an alarm with 500. The outstation then replayed a buffered scan with 0, and the entry was inactive until the connection had settled.

**Cause.** A scan of a measurement counts as drift, and raises no alarm. Such a value only extended an uncertainty that an alarm had begun.

**Fix.** It also begins one, if it would end an active entry. The row records that the entry's own value is certain, in the sign of `staleVersion`, so its size is unchanged.

**Option not taken.** Without that sign, the next certain value would raise [the correcting alarm](replay-ends-measurement-alarm.md), also for a measurement that has returned to normal.

**Cost.** A measurement that returns by a scan before its connection settles stays active for up to 40 s.

**Test.** `ValueOrderTest.replayedScanEndsNoAlarmOfMeasurementUntilInterrogation`.
