# After a restart in autumn's repeated hour, a new trip was flagged

**Found by.** The developer of [repeated-hour-outdates-new-trip](repeated-hour-outdates-new-trip.md), as the limit of that fix.

**How it showed.** With `--time-zone Europe/Vienna`, a point reported at 02:50 with the summer-time bit. The gateway was restarted or replaced, and the point tripped at 02:10
without the bit. The alarm was raised, but with `possible_repeat` and `not_topical`.

**Cause.** The group does not store the bit. The live report of a device that never sets it was stored as the same time, 00:50Z, with the same quality. From that
device, 02:10 can be an old report of 00:10Z, which [must be flagged](ambiguous-time-overwrites-value.md).

**Fix.** In the repeated hour, every time tag with a clear bit has the flag `ambiguous_time`. A stored time of that hour without the flag therefore had the bit, and a
new process records that for the point. No message or stored layout changed.

**Cost.** For one hour a year, live reports of a device that never sets the bit have `ambiguous_time`, with the same source time as before.

**Test.** `GatewaySummerTimeTest.acceptsLaterReportInRepeatedHourAfterRestart` and `flagsEarlierReadingOfPointThatNeverHadSummerTimeBitAfterRestart`.
