# After a kill, a busy gateway dropped cyclic changes at alarm addresses

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** At 200 cyclic frames a second, a gateway was killed 8 s after an alarm. Its successor raised 2 alarms for 20 scanned changes, and old values read as good.

**Cause.** Updates extend the lease, so a busy gateway sent no renewal, and the group never learned that the alarm was acknowledged. The successor awaited its replay, and
withheld differing cyclic values for 5 s. That time excludes periods with a full window, so it lasted over a minute.

**Fix.** A renewal commits a new acknowledged count within 2 s. Values are withheld no longer once 5 s of real time and 64 cyclic frames have passed without a replayed alarm.

**Cost.** A busy gateway that raises alarms sends up to one more renewal in 2 s. An outstation that replays over 64 cyclic frames, for over 5 s, before an unacknowledged
alarm can raise [an old scan's alarm](replayed-scan-raises-false-alarms.md).

**Test.** `LeaseHolderTest.commitsOneAcknowledgementOfBusyGatewayWithinRenewalInterval` and `GatewayAwaitedReplayTest.fullWindowDoesNotWithholdCyclicValuesIndefinitely`.
