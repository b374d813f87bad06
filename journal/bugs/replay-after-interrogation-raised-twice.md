# A replay behind a long interrogation raises its alarms twice

**Status.** The second alarms have `possible_repeat`. That they are raised at all is open, and no fix is possible.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** At 64 kbit/s, a pulse without time tags was replayed after 7 s of interrogation, and raised again without a flag.

**Cause.** The wait of 5 s for a replay ran while the gateway itself blocked the outstation's window.

**Fix.** All timeouts for buffered reports count on `BacklogClock`, which stops while that window is full.

**Why the rest cannot be fixed.** Two executions ran on a `gridcast dev` cell, with 2,000 points at 64 kbit/s, and the outstation's I frames were recorded.

| connection, frame | ASDU | with an event buffer | without one |
| --- | --- | --- | --- |
| 1, 0 to 17 | the interrogation; address 500 is 0 | | |
| 1, 18 and 19 | `010103000100f4010001`, `010103000100f4010000` | a pulse; it commits, and its acknowledgement is lost | the same |
| | the outstation closes the connection | it keeps the pulse | it discards the pulse |
| 2, 0 to 17 | the interrogation; address 500 is 0 | | |
| 2, 18 and 19 | `010103000100f4010001`, `010103000100f4010000` | the replay | a second pulse |
| 2, 20 to 37 | a further interrogation; address 500 is 0 | | |
| | the correct alarms | 1, 0 | 1, 0, 1, 0 |

All 58 frames were equal in their sequence numbers and octets. Their times differed by up to 1.1 s, with the gateway's acknowledgements. Both executions
gave 1, 0 and a flagged 1, 0. The frames are not those of the first report of [b2-new-alarm-taken-for-replay](b2-new-alarm-taken-for-replay.md), which has
a kill and a pulse before the interrogation. They are those of its second form, in which the outstation discards unacknowledged events.

**Tried and failed.** `7304a45a` dropped the replay, and so lost the second execution's pulse. An earlier version stopped the clock while any update was in
flight. On a slow link with steady traffic it would never have run.

**Test.** `GatewayReplayTest.flagsReplayThatFollowsLongInterrogation` and `updateInFlightDoesNotExtendWaitForReplay`. Expected to fail, with the same frames as the first:
`dropsReplayThatFollowsLongInterrogation`.

**Outcome in 0.4.0.** The second alarm has `possible_repeat`. IEC 104 cannot tell a replay from an equal new change. See [the gateway as a pipe](../gateway-pipe.md).
