# A time-tagged trip was taken for the second transmission of an earlier report

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A breaker was opened and closed, reported without time tags and with cause 11. Its time-tagged trip 8 s later
raised no alarm.

**Cause.** Any tagged report that equalled an untagged one of the last 30 s was dropped, even if it changed the point.

**Tried and failed.** Dropping it only if it had the same cause and followed within 2 s still lost the trip after a fast reclosure.
Those frames are also the start of a pulse's double transmission.

**Fix.** A tagged report that changes the point always raises an alarm. If it equals an untagged one, it is a possible repeat.

**Cost.** Where a pulse is sent twice as on, off, on, off, the second pair is raised with the flag, and causes an interrogation. A
second transmission that precedes the point's next change still raises nothing.

**Test.** `GatewayReplayTest.raisesTaggedChangeThatFollowsUntaggedPulse` and `flagsSecondTransmissionOfPulse`;
`AlarmDetectorTest.raisesTaggedReturnToValueOfEarlierUntaggedReport`.
