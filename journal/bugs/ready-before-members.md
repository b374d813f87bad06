# `start` printed `ready` while none of its replicas was a member

**Found by.** An independent tester (a model).

**How it showed.** A host of 2 groups returned with both slots due. It printed `ready` while both groups had 6 members.

**Cause.** `DeploymentStatus.isGroupReady` tolerated one rebuilding replica among a group's local ones. A host has only
one.

**Fix.** The exception applies only where several slots of the group are local, as in `dev`.

**Cost.** `ready` comes later on a returning host.

**Test.** `GroupReportTest.readinessToleratesARebuildOnlyAmongSeveralLocalSlots`.
