# After a takeover, one opening raised two alarms without a flag

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A standby raised `off`. The outstation then replayed an earlier `intermediate` without a time tag, which the first gateway had not committed. The
interrogation that restored `off` raised it again, without `possible_repeat`.

**Cause.** Only a polled change after a possible repeat was flagged, and the replayed report was new to the group.

**Fix.** So is a polled change after any report without a unique time tag that may be a late replay.

**Test.** `GatewayReplayTest.flagsPolledChangeThatUndoesLateReplayOfUncommittedReport`.
