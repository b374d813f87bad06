# A report that changed only the outstation's NT bit was dropped

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs.

**How it showed.** 2 s after a reconnection, one point was reported with NT and another without it. Both frames were acknowledged, and 45 s later both points had
their old quality. 5 of 7 alarms existed.

**Cause.** `Reading` removed NT as a flag that the gateway sets. Each report equalled an earlier alarm and seemed to repeat the interrogated status, so it was dropped.
`StaleValueDetector` made the same comparison, and requested no interrogation.

**Fix.** `Reading.matchesReading` compares NT unless a reading comes from the group. The case gives both qualities and 7 of 7 alarms.

**Cost.** A polled change of only NT raises an alarm within a connection, as one of IV does.

**Still open.** A change of only NT between two connections raises no alarm if it is unreported, or if its report keeps the time tag and is dropped before the
interrogation. The interrogation publishes the quality. An invalidation sets the same bit in the row, so comparing it would raise an alarm for each invalidated point.
The row and `StoredReading` would need a second bit, which changes both formats.

**Test.** `GatewayNotTopicalTest`. Its `raisesUnreportedChangeBetweenConnections` is expected to fail.

**Outcome in 0.4.0.** Fixed. A stored reading keeps the outstation's NT bit, and invalidation uses a separate one. See [the gateway as a pipe](../gateway-pipe.md).
