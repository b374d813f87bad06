# A program could publish the group's own alarm points

**Found by.** An independent tester (a model), who saw it once.

**How it showed.** A program's alarm at `alarms/overflow` with the value 5 was listed as inactive. One at
`gateway/connected` would have ended the alarm of a lost gateway.

**Cause.** `Telemetry.applyUpdate` accepted the names of entries that have no point.

**Fix.** It rejects the three names.

**Cost.** A program that used one must rename its point.

**Test.** `ValueOrderTest.programCannotPublishReservedPoint`.
