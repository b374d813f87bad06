# After a takeover, an alarm without a time tag was raised twice

**Status.** Open for a point that is not interrogated, as in the reported case, and for a pulse. The second
alarm now has `possible_repeat`.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation replayed a committed alarm only when the replaced gateway's connection
ended, behind a new report.

**Cause.** A replay without time tags was recognized only at the start of a connection.

**Fix.** For 40 s, a report that equals an unverified alarm is a possible repeat. It is dropped if it does not
change a point that the interrogation has reported.

**Tried and failed.** On paper: dropping each match that equals the point's last reading. A point that is only
an event reports the same value each time, and the successor cannot know whether the first was acknowledged.
That is [b2-new-alarm-taken-for-replay](bug-b2-new-alarm-taken-for-replay.md) again, which loses an alarm.

**Test.** `GatewayReplayTest.dropsLateReplayThatEqualsInterrogatedStatus` and
`flagsLateReplayOfPointThatIsNotInterrogated`. Expected to fail:
`dropsLateReplayOfPointThatIsNotInterrogated`.
