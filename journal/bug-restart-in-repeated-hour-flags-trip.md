# After a restart in autumn's repeated hour, a new trip is flagged

**Found by.** The developer of [repeated-hour-outdates-new-trip](bug-repeated-hour-outdates-new-trip.md), as the limit of that fix.

**How it shows.** With `--time-zone Europe/Vienna`, a point reports at 02:50 with the summer-time bit. The gateway is restarted or replaced, and the point trips at 02:10
without the bit. The alarm is raised, but with `possible_repeat` and `not_topical`, and the gateway interrogates.

**Cause.** The group does not store the bit. The live report of a device that never sets it is stored as the same time, 00:50Z, with the same quality. From that
device, 02:10 can be an old report of 00:10Z, which [must be flagged](bug-ambiguous-time-overwrites-value.md). The new process has the same input in both cases.

**This bug is open,** and no fix was built. It needs the bit in the update and in the stored point.

**Test.** `GatewaySummerTimeTest.acceptsLaterReportInRepeatedHourAfterRestart`, expected to fail.
