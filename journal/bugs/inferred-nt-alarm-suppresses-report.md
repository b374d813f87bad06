# The report that clears NT raises no alarm

**Found by.** An independent tester (a model), on a `gridcast dev` cell. It is a regression of `29ec5dd4`.

**How it shows.** After a polled NT alarm and a reconnection, the report that clears NT raises no alarm.

**Cause, by reading.** AlarmDetector.addStoredPoint: the stored inferred alarm matches either NT value.

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Fixed. Every report at an alarm address raises an alarm, and doubt only labels it. See [the gateway as a pipe](../gateway-pipe.md).
