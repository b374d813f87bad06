# After the rollback of all hosts' snapshots, a claim was granted twice

**Found by.** A developer (a model), while fixing [the truncation's case](truncation-grants-claim-twice.md).

**How it showed.** The snapshots held a command without its claim. They were rolled back within the command's lifetime, and one machine had not rebooted.
No epoch began, so the command was granted again. A restore that skips unchanged files, or that sets new modification times, had the same effect.

**Cause.** All that a host knew of its past was in `state`.

**Fix.** After each sync of the cell log, and before its acknowledgement, the host writes the record's timestamp to a file in `/dev/shm` (`SyncMarker`). Probes carry it, and
a cold start begins an epoch if any host's is later than the log's last. The saved clock is bound to a random id in that file, so a lost file counts as a reboot.

- A marker that is written once for each start would miss a snapshot of a running host.
- If each host only distrusted its own clock, one that had been stopped since the snapshots would supply the time to the others.
- `/run` is writable for root alone. `/dev/shm` also serves `dev` and other users, and the service unit does not hide it. The name is a digest of the control key and the boot id, so
  no other user can create the file first.

**Cost.** Three system calls in memory for each sync, 8 bytes in a probe, and one page for each host until the reboot. A restart of the whole cell expires what had an expiry if every
host's file is gone, as in new containers. So does one that discards an uncommitted record with a later timestamp than the best log's.

**What no host can notice.** In each pair, every host starts from the same disk and memory, but only the second execution needs an epoch.

| no loss | loss |
| --- | --- |
| All virtual machines are paused and resumed. | All are paused and snapshotted with their memory, grant a claim, and are resumed from the snapshots. |
| All hosts stop, 6 reboot, and all start. | All stop and are snapshotted. Those 6 start, grant a claim, are rolled back and reboot, and all start. |

An epoch in both would give up that the agreed time runs on through a pause, and while one machine has not rebooted. The runbook excludes both restores.

**Tests.** `AgreedTimeTest.rollbackOfSnapshotsWithoutRebootBeginsAnEpoch`, `rollbackBeginsAnEpochAlthoughOneHostLostNothing` and `rollbackOfOneHostBeginsNoEpoch`, and `SyncMarkerTest`.

**The second pair, decided.** It now gets an epoch in both executions: a cold start needs 4 sync markers to go without one, and any 4 include one of the 4 hosts that synced a commit.
The objection above was wrong: an epoch need not step the clock, so the agreed time still runs on while one machine has not rebooted. The cost is that pending commands expire when 4 to 6 hosts reboot in an outage of the whole cell.
Counting markers alone would fail, because a rebooted host syncs its promise before the cold start, which wrote a marker for the rolled-back log. So would catching up on old records
from a coordinator that dies before its epoch is stored. A host therefore writes a marker only for a record of its current term that it did not start with.
`restartWithoutRebootCountsTheOutage` now reboots 3 hosts, and `rebootOfAQuorumBeginsAnEpochAndStillCountsTheOutage` keeps its check of the clock for 4 to 6.

**Outcome in 0.4.0.** The gateway syncs each command's number, expiry and checksum before its write, and refuses a repeat (`CommandScenarioTest.doesNotRepeatCommandWhoseClaimTheGroupHasLost`). That no host can notice a rollback of all memories is now an assumption of the threat model. See [the gateway as a pipe](../gateway-pipe.md).

A review found that probes of any age counted, so the old marker of an absent host could complete the 4. Only recent probes count now (`markerOfAnAbsentHostDoesNotCount`).

The first pair is an assumption of the threat model, and so no known issue. `ThreatModelTest.resumingAllHostsFromMemorySnapshotsKeepsCommitsOrBeginsAnEpoch` is expected to fail.
