# A cyclic measurement that turned invalid raised no alarm

**Found by.** An independent tester (a model), by reading. The test below reproduced it.

**How it showed.** The point changed its quality, and no console was told.

**Cause.** `Reading.mayHaveDriftedFrom` took each difference for drift.

**Fix.** Only a change of the value alone is drift.

**Cost.** None.

**Test.** `PointDeriverTest.polledMeasurementThatTurnsInvalidRaisesAlarm`.
