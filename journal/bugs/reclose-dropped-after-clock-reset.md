# A reclosure was dropped after the outstation's clock was set back

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An interrogation raised `on`. The outstation then reported `off`, `on`, `off` with time tags that were an hour
behind. The `on` was acknowledged and raised no alarm.

**Cause.** A report with an outdated time tag that equalled an inferred alarm was taken for that alarm's late report, even after
other reports.

**Fix.** After another value, such a report is a possible repeat, whatever its time tag.

**Cost.** A true late replay of that kind is raised with the flag, and the interrogation that corrects the point raises its present value again, also with the flag.

**Test.** `GatewayReplayTest.raisesReturnToInferredValueAfterClockWasSetBack` and
`lateReplayOfInferredAlarmIsFlaggedAndNotStoredAsGood`.
