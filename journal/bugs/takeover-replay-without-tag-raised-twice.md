# After a takeover, an alarm without a time tag was raised twice

**Status.** The second alarm has `possible_repeat`. That it is raised at all is open, and no fix is possible.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation replayed a committed alarm only when the replaced gateway's connection ended, behind a new report.

**Cause.** A replay without time tags was recognized only at the start of a connection, and only if it was unacknowledged.

**Fix.** A report that equals an unverified alarm is a possible repeat for 40 s. One that equals an acknowledged alarm is so for 5 s, since an
outstation with a queue for each gateway repeats those too. It is dropped if it equals a status that was polled after the point's last report.

**Why the rest cannot be fixed.** Take a committed report whose acknowledgement is lost with the connection. In one execution the outstation
keeps it and sends it again. In another it discards it, and the same event then occurs again. Without a time tag, the gateway receives the same
bytes at the same times, and an interrogation gives the same values. The first needs one alarm and the second two. Dropping was built, and lost
alarms: [b2-new-alarm-taken-for-replay](b2-new-alarm-taken-for-replay.md).

**Cost.** A new alarm without a time tag has the flag if it arrives in a connection's first 5 s and equals one of the last 1,024.

**Test.** `GatewayReplayTest.flagsLateReplayOfPointThatIsNotInterrogated`, `flagsAcknowledgedPulseThatSecondQueueRepeats` and
`dropsLateReplayThatEqualsInterrogatedStatus`. Expected to fail: `dropsLateReplayOfPointThatIsNotInterrogated`, and the tests with this bug's name in
`GatewayRestartTest` and `ReplayFilterTest`.

**Outcome in 0.4.0.** The second alarm has `possible_repeat`. IEC 104 cannot tell a replay from an equal new change. See [the gateway as a pipe](../gateway-pipe.md).
