# Deleting `state` ended a host's metrics

Found by an independent tester (a model). Fixed.

**Symptom.** After `rm -rf state` under a running host, the HTTP server could not be restarted, and one that had served no request yet
answered none. The alarm `files_lost` then did not reach Prometheus.

**Cause.** The server's classes and the mount point of its sandbox were in `state/run/monitor`. Deleting a mount point detaches the
file system on it.

**Fix.** They are in `sandbox/monitor`, beside `state`. Restoring the files instead would not have repaired the running server. No cost.

**Test.** `MonitoringIT.servesMetricsAndRestartsServerAfterStateIsDeleted`, which failed before.
