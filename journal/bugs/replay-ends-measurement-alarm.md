# A replay ended the active alarm of a measurement

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** The standby committed 500 without a time tag, and the outstation then replayed 400. After the
next interrogation the point read 500, but its entry had 400 and was inactive. In a related case, an interrogation
raised the alarm 1, and the tagged replays 1, 0 ended it.

**Cause.** The entry took the replay's value. The interrogated 500 counted as drift and raised no alarm, so the
entry took it for a return to normal. In the related case, `hasNewestTag` compared each replay with the previous
one, which had replaced the interrogated value.

**Fix.** While a measurement's entry is active with a value that may be a replay, the first value with a certain
order raises a labelled alarm if it differs from the entry's. A point's row also records that it was interrogated,
in a spare bit that is 0 in older rows. No tag then orders a report until a connection has settled.

**Rejected.** A comparison with the previous reading misses a scan that has restored 500 before settling. The
connection's own "interrogation ended" would keep the alarm of a point that no interrogation covers active for good.

**Cost.** A measurement that alarms before its connection settles, and then drifts or returns without a report, gets
one more labelled alarm. Its entry is active until the value changes again. An interrogated point's alarm that ends
before settling stays active for up to 40 s, even with time tags.

**Test.** `ValueOrderTest`: `replayWithoutTagKeepsAlarmOfMeasurementAfterInterrogation`,
`onlyFirstVerifiedScanAfterReplayRaisesAlarmOfMeasurement` and
`taggedReplaysEndNoInterrogatedAlarmUntilNextInterrogation` fail without the fix.
