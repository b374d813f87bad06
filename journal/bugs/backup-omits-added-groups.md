# A backup omitted the groups that were added after its bundle was copied

**Found by** an independent tester (a model).

**How it showed.** `backup` with a copied administrator's bundle printed `groups=1` and exited with 0. After a restore, the added group was empty.

**Cause.** "All groups" meant those of the bundle.

**Fix.** `BackupCoverage` compares the bundle with the placements in the groups' replies, and with the cells in the [roster markers](../roster-markers.md). A
bundle that lacks a group is refused. A directory fetches the placements and issues the missing credentials; only then is it locked and changed. `restore` renews the bundle in the same way.

**Cost.** One more request to each group. A scheduled backup fails after `group add` until its bundle is copied again.

**Test.** `OutdatedDirectoryIT.backupCoversAddedGroupOrFails`, and `GrowthIT` for an added cell.
