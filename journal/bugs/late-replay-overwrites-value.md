# A late replay overwrote a newer position

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation replayed a trip when the old gateway's connection closed, after the standby
had closed the breaker. It read `off` with good quality.

**Cause.** Reports were stored in their order of arrival.

**Fix.** As for [old-value-wins-after-takeover](old-value-wins-after-takeover.md). Reports without time
tags have no order to check. So if the previous connection did not end visibly, each change in the first 40 s
causes an interrogation, with a backoff from 2 s.

**Cost.** Up to 5 more interrogations after a kill. Without time tags, the old value is good until that
interrogation.

**Test.** `GatewayReplayTest.lateReplayOfInferredAlarmIsNotRaisedOrStored`,
`reportWithOlderTimeTagIsNotStoredAsGood` and `interrogatesAfterPossibleLateReplayWithoutTimeTag`.

## It returned in 0.4.0

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** The same replay after a cut replaced the newer position again, now with `not_topical`.

**Cause.** The derivation in the group, which replaced the code above, did not compare time tags.

**Fix.** As for [replay-overwrites-newer-value](replay-overwrites-newer-value.md).

**Test.** `ValueOrderTest.replayWithOlderTagKeepsValueAndAlarm` and `SeededGatewayTest`.
