# Failed erasures and unwritten log lines accumulated in the wormhole

**Found by.** The project's own reading.

| defect | fix | test in `HostFaultTest`, which failed before |
| --- | --- | --- |
| A discarded directory whose erasure failed kept its space until the next boot. | Each later erasure repeats the failed ones. | `failedErasureIsRepeatedWithTheNextOne` |
| While the log's disk hung, its queue grew without a bound. | It keeps the newest 4,096 lines. | `hungLogKeepsABoundedNumberOfLines` |

**Cost.** Dropped lines leave no mark but the gap in their times. The audit log has its own queue.

**What remains.** The JVM writes its own warnings directly to standard error, so a full pipe can block the thread that warns. No such stall has been seen.
