# After the rollback of all hosts' snapshots, a claim can be granted twice

**Open.** Found by a developer (a model), while fixing [the truncation's case](bug-truncation-grants-claim-twice.md). Shown on the wormhole's cores, not on a real volume.

**How it shows.** The snapshots hold a command without its claim. They are rolled back within the command's lifetime (10 s by default, at most 600 s), and one machine has not rebooted.
No epoch begins, so the command is still valid. A restore that skips unchanged files, or that sets new modification times, has the same effect.

**Cause.** Two executions leave the same files, times and boot id: stop, wait, start; and stop, snapshot, start, claim, stop, roll back, start.
The first must keep its pending commands and events, and the second must expire them.

**Not built.** An epoch at every restart of the whole cell would expire the pending events at each ordinary restart and upgrade. A record outside `state`, such as in `/run`,
could tell the two apart, but a host has no such directory today. The runbook's restore deletes `clock-v1` instead.

**Test.** `AgreedTimeTest.rollbackOfSnapshotsWithoutRebootBeginsAnEpoch`, expected to fail.
