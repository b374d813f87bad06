# The audit once saw `DEGRADED` with 4 paused replicas

Seen once by the audit's own check. That run's logs are gone, so the cause below is inferred, and not traced.

**Likely cause, in the check.** It paused the replicas of 4 hosts once, and read the status 5 s later. The audit plans a rebuild every 20 s in each group.
A successor that starts on one of those hosts after the signal is not paused. It joins from the 3 running members and replaces the paused
one, so the group has 4 active members and serves: `DEGRADED` is right.
`HealthScenarioTest.endsStallOfFourPausedMembersOnceAPlannedRebuildReplacesOne` shows that sequence, and that messages commit afterwards.

**Change.** The check repeats the signal every 100 ms, which is below the 1 s that a successor waits before its swap. Its duration and its assertion are unchanged.

**Another possible cause** is a cell log that could not commit the members' `silent`; see
[status-healthy-while-log-disks-hang](status-healthy-while-log-disks-hang.md).
