# A paused group 0 stopped the backup of all groups

**Found by** an independent tester (a model). The fix of [backup-omits-added-groups](backup-omits-added-groups.md) caused it, and no release had it.

**How it showed.** After a killed `group move`, `backup` with the administrator's bundle failed with "group=0 did not send its roster".

**Cause.** It read the cells' markers from the first group, and a paused group answers no roster query.

**Fix.** The first fix read them from a group that is not moving, and so still failed if every group was paused. Now the transfer order that asks each group for its placement also returns the markers, and a paused group answers such orders.
A shard with the rules of 0.4.0 answers without them, and is asked as before.

**Rejected.** A frozen group must not answer `LIST_ROSTER` itself. That uses a sequence number which the target lacks, so a `client revoke` that met a move's pause would hang afterwards.

**Cost.** Each group's answer has up to 256 roster entries, or 4 KB. One connection fewer.

**Tests.** `RosterMarkersTest`, `MoveRecoveryScenarioTest.pausedGroupListsItsRoster` and `OwnershipStateTest.rosterQueryHasTheAnswerOfAnEndUnderTheEarlierRules`.
`reproductions/operator/paused-group-blocks-backup` pauses both groups with `--all-groups`.
