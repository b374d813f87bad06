# A time-tagged report can repeat an alarm that was raised without its time tag

**Status.** The second alarm has `possible_repeat`. That it is raised at all is open, and no fix is possible.

**Found by.** Independent testers (models), who compared tests before and after two fixes of lost alarms.

**How it shows, and why it cannot be fixed.** The first alarm has no time tag, and the point changes again before the tagged report arrives. Each sequence
of frames then has two executions that need different alarms.

| frames | one execution | the other |
| --- | --- | --- |
| 1 and 0 without tags, then 1 with a tag | the second transmission of the first change: 2 alarms | a third change, at an outstation that tags only some reports: 3 alarms |
| an interrogated change to 0, a tagged 1, then 0 with an earlier tag | the late report of the first change: 2 alarms | a third change after the clock was set back: 3 alarms |

**Tried and failed.** Dropping the report was built for both rows, and lost the other execution's trip:
[trip-taken-for-second-transmission](trip-taken-for-second-transmission.md) and [reclose-dropped-after-clock-reset](reclose-dropped-after-clock-reset.md).

**Test.** `GatewayReplayTest.flagsSecondTransmissionOfPulse` and `lateReplayOfInferredAlarmIsFlaggedAndNotStoredAsGood`. Expected to fail, with the same frames:
`doubleTransmissionOfPulseRaisesOneAlarmForEachChange`, `lateReplayOfInferredAlarmIsNotRaisedOrStored` and
`AlarmDetectorTest.dropsSecondTransmissionThatFollowsNextChange`.

**Outcome in 0.4.0.** The second alarm has `possible_repeat`. IEC 104 cannot tell a replay from an equal new change. See [the gateway as a pipe](../gateway-pipe.md).
