# A standby reported the command that caused its takeover as `failed`

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** After 4,200 alarms the active gateway was killed. At 64 kbit/s the standby failed a waiting trip as not connected, and started its data transfer after 11.8 s.

**Cause.** Only a renewal committed the count of acknowledged reports, and a gateway with steady telemetry never renews. The standby therefore read 4,096 fingerprints. It counted
that wait for the group as time without an outstation.

**Fix.** A gateway also renews after each 512 acknowledged reports. The 2 s without an outstation count from the start request of the data transfer.

**Cost.** One renewal for 512 alarms.

**Test.** `GatewayTakeoverTest.commandWaitsWhileStateLoads` and `LeaseHolderTest.commitsAcknowledgedCountAlthoughUpdatesExtendLease`.
