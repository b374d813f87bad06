# The standard's double transmission raised two alarms

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A change that was reported without a time tag, and again with one, raised two alarms.

**Cause.** Each report raised one.

**Fix.** The detector queues a point's reports without a time tag for 30 s. A tagged report that equals the
oldest is stored without an alarm.

**Cost.** The alarm has no source time; the point has. `GatewayInputTest.raisesAlarmForEveryTypeAndTimeTag`
sent exactly this sequence, and now sends the plain type to another address.

**Test.** `GatewayReplayTest.doubleTransmissionRaisesOneAlarmForEachChange`.
