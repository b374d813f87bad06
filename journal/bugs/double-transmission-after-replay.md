# After a replay, the next double transmission raised two unflagged alarms

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** Both copies of `on` were replayed after a kill. Both copies of the following `off` then raised an alarm.

**Cause.** The replayed tagged copy was dropped before it was paired, so the untagged one stayed at the head of the point's queue.

**Fix.** A dropped replay is paired too. A copy that is out of order is a possible repeat.

**Test.** `GatewayReplayTest.doubleTransmissionAfterReplayRaisesOneAlarm`.
