# A replay hides a trip that only scans show

**Found by.** An independent tester (a model), on a `gridcast dev` cell. It is a regression of `29ec5dd4`.

**How it shows.** A 4 s trip in 8 live scans during a takeover's replay raises no alarm.

**Cause, by reading.** mayReplayCyclicValues withholds them, and each replayed frame postpones the interrogation (StaleValueDetector.lastReplayNanos).

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Fixed. No polled value is withheld, and each that differs raises a labelled alarm. See [the gateway as a pipe](../gateway-pipe.md).
