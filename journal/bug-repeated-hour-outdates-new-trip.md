# In autumn's repeated hour, a new trip is flagged as a possible repeat

**This bug is open.** Found by an independent tester (a model).

**How it shows.** With `--time-zone Europe/Vienna`, a point reports at 02:50 with the summer-time bit, and trips 20 minutes later, at 02:10 without it.
The alarm has `possible_repeat` and `not_topical`, although its source time, 01:10Z, follows the last one, 00:50Z.

**Cause.** `StaleValueDetector.recordReportTime` compares the earlier reading of an ambiguous time tag, 00:10Z, even if the outstation has just set the bit.

**No fix was tried.** The tester suggests taking a clear bit for standard time once a connection has seen a set one.

**Test.** `StaleValueDetectorTest.acceptsLaterReportInRepeatedHour`, expected to fail.
