# One replica ended its host's resource monitor

Found by an independent tester (a model). Fixed.

**Symptom.** A replica mapped a file with a very long path 40,000 times. The monitor's thread ended with `OutOfMemoryError`, in silence, and no replica of that host was measured again.

**Cause.** `SandboxProcesses` read all of `/proc/PID/maps`, which had 2.6 GB, and `PeriodicTasks` did not catch an `Error`.

**Fix.** The monitor lists `map_files`, whose names are short. Over 8,192 mappings of files are a violation, so none can hide behind the bound.
`PeriodicTasks` reports an `Error` and goes on. The other files that it reads (`status`, `io`, and the `cmdline` of root's wrapper) have a bounded length.

**Tests.** `PeriodicTasksTest`, and the row `mappingCount` of `ContainmentTest.replicaAboveALimitIsKilledRebuiltAndErased`.
That row made the count of rebuilds odd, which showed that the throttling test assumed endpoint 0. It now asks for the member's endpoint.

**Cost.** One `stat` for each mapping every 5 s.
