# `/metrics` omitted `disk_low` while the wormhole was down

Suspected by an independent tester (a model), from the source. Fixed.

**Cause.** A full disk ends the wormhole, so `status` computes this alarm without it. `HostMetrics` read the alarms from the wormhole's answer alone.

**Fix.** It exports the alarms of the host's report. No cost.

**Test.** `HostMonitorTest.exportsDiskAlarmWhileTheWormholeIsDown`, which failed before.
