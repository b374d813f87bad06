# Hosts that heard no control frame counted as active members

**Found by.** An independent tester (a model).

**How it showed.** Three hosts could send on the control network, but received nothing. The other four reported `healthy` and 2 tolerable faults, and one more paused replica stopped all commits.

**Cause.** A host was reachable if it was heard. Its member's progress reaches the others through the cell log, which that host could no longer use.

**Fix.** A host raises `host_unreachable` for a peer that, for a host timeout, has not echoed its pings, has lacked the coordinator that it has, or has lost two more links. `status` shows that peer's members as `silent`,
and [counts the tolerable faults](../sites.md#tolerable-faults) without them. A reinstallation no longer counts them among the other members either: it would have fenced the fourth working host.

**Cost.** 18 trusted lines, and no byte in a frame.

**Tests.** `HungDiskTest.hostThatCannotHearFailsOnEveryOtherHostUntilItHears`, `TolerableFaultsScenarioTest`, `ReimageScenarioTest.fencesNoHostWhileThreeOthersCannotHearTheControlChannel`.
