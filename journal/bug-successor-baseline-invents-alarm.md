# A replaced gateway infers an alarm from a value that its successor stored without one

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs of each case.

**How it showed.** The uplink was cut during the first interrogation, and a successor stored another value without an alarm: the point's first value, or a measurement's
drift. When the uplink returned, a late alarm with the old value followed. It has `possible_repeat` and `not_topical`, and does not change the point.

**Cause.** [The earlier fix](bug-replaced-gateway-invents-alarm.md) takes an unchanged report count for unchanged stored values. `Kind.ALARM_BASELINE` is not counted.

**Still open.**

**Test.** `GatewayOutageTest.replacedGatewayInfersNoAlarmFromFirstValueThatSuccessorHasStored` is expected to fail.
