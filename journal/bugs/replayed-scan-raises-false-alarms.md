# A replayed background scan raised a false alarm

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** One change gave the alarms 1, 0, 1 after a scan and its following event were replayed.

**Cause.** The old scan was compared with the newer stored value.

**Fix.** Before the first interrogation, and while a replay is due, a cyclic value at an alarm address that
differs from the stored one is treated as a replay. The interrogation or the next cycle decides.

**Cost.** A change that only one such value shows raises no alarm.

**Test.** `GatewayReplayTest.replayedScanRaisesNoAlarm`.
