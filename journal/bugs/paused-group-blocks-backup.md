# A paused group 0 stopped the backup of all groups

**Found by** an independent tester (a model). The fix of [backup-omits-added-groups](backup-omits-added-groups.md) caused it, and no release had it.

**How it showed.** After a killed `group move`, `backup` with the administrator's bundle failed with "group=0 did not send its roster".

**Cause.** It read the cells' markers from the first group, and a paused group answers no roster query.

**Fix.** It reads them from the first group that is not moving, as the other commands do.

**Cost.** None.

**Open.** If every group of the bundle is paused, nothing can prove that the bundle is complete, so the backup needs `--groups`. A frozen group must not simply answer the query:
that uses a sequence number which the target lacks, so a `client revoke` that met a move's pause would hang afterwards. It needs a query without a session.

**Tests.** `RosterMarkersTest`. `MoveRecoveryScenarioTest.pausedGroupListsItsRoster` is expected to fail.
