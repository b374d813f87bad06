# An inferred alarm suppressed the report of another value

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A reconnection inferred an alarm for 60.5. Within 30 s, a cyclic value and a report of 140
raised none.

**Cause.** The detector remembered when it had inferred an alarm, but not for which reading.

**Fix.** It keeps the reading, and suppresses only a report that equals it.

**Test.** `GatewayReplayTest.inferredAlarmOfDriftDoesNotSuppressReportOfOtherValue`.
