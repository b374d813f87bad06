# Two hostile consoles can make a busy shard delay its telemetry

**Fixed.** The [interval](../flow-control.md) follows the member's own queueing delay, and no longer the latency of commands.

**Found by.** A review of [the backoff](../overload-backoff.md) (by a model).

**Cause.** A member backs off when its commands are slow and its thread is over 40% busy. A console can delay its own commands, so the member omits the one sender or group with the most slow commands.
Two consoles in two groups outlast that omission, and the shard's telemetry then waits 500 ms.

**Test.** `IntervalControllerTest.slowCommitsWithSpareCpuStartNoIntervalAndKeepNone`.
