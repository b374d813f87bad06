# Bursts of telemetry make periodic commands fail

**Found by.** An independent tester (a model), on a `gridcast dev` cell. It is a regression of `65c57f67`.

**How it shows.** At 64 kbit/s, with a burst of 2 s every 5 s and one unanswered command, 3 of every 5 equal set points were `failed` and never sent.

**Cause, by reading.** A command that starts under a full window bypasses the deferral and inherits `chainStartNanos`, so the next one is deferred again.

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Fixed. No command is deferred, and the timeout runs in real time. See [the gateway as a pipe](../gateway-pipe.md).
