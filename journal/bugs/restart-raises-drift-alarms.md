# After a kill, a measurement's drift raised several alarms

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A cyclic float at an alarm address drifted. After a kill and a restart it raised 3 alarms in 5 s, instead of 1.

**Cause.** The new gateway [awaited a replay](awaited-replay-freezes-cyclic-values.md), and withheld the cyclic values. Each counted as a report that may have been missed, so
the next interrogation compared the measurement again.

**Fix.** Only a dropped report counts as missed.

**Test.** `GatewayAwaitedReplayTest.withheldCyclicValueDoesNotMakeDriftAnAlarm`.
