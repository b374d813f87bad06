# In autumn's repeated hour, a new trip was flagged as a possible repeat

**Found by.** An independent tester (a model).

**How it showed.** With `--time-zone Europe/Vienna`, a point reported at 02:50 with the summer-time bit, and tripped 20 minutes later, at 02:10 without it.
The alarm had `possible_repeat` and `not_topical`, although its source time, 01:10Z, followed the last one, 00:50Z.

**Cause.** `StaleValueDetector.recordReportTime` compared the earlier reading of an ambiguous time tag, 00:10Z, even if the outstation had just set the bit.

**Fix.** Once a point has had a set bit, its source time decides the order. The gateway remembers that across connections, and for each point, since one
outstation may forward the tags of several devices. A report of 02:55 with the bit that arrives after the trip is now flagged; it was not.

**Limit.** A device that never sets the bit still has its trip flagged. For a new process, see
[restart-in-repeated-hour-flags-trip](restart-in-repeated-hour-flags-trip.md). The update keeps the flag `ambiguous_time`.

**Test.** `GatewaySummerTimeTest`.
