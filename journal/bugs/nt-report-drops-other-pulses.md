# An NT pulse drops other points' pulses

**Found by.** An independent tester (a model), on a `gridcast dev` cell. It is a regression of `29ec5dd4`.

**How it shows.** After a reconnection, one NT pulse with a kept time tag drops other points' IV pulses: 10 of 20 alarms.

**Cause, by reading.** ReplayFilter.recordMatch ignores NT against the stored reading, and sets earliestReplayMicros.

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Fixed. Every report at an alarm address raises an alarm, and doubt only labels it. See [the gateway as a pipe](../gateway-pipe.md).
