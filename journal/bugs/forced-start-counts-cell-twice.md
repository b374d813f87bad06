# After a forced start, a restore could count one cell twice

Found by an independent tester (a model), from reading. Reproduced in a unit test.

**How it shows.** A forced cold start lies between two partial backups into one directory, and an added group's snapshot is from before it. The directory has no group of another, live cell.
`restore` from a `fleet` that precedes that cell then [withdraws its marker](restore-keeps-lost-cell.md), so that copy's commands no longer notice that they omit the cell.
A complete backup after the forced start avoids it.

**Cause.** An added group's cell is known only by its history. A restore lists the history that it ends in `earlierHistories`, but a forced start does not.

**Rejected**, by reading.

| option | why not |
| --- | --- |
| Count no history if a snapshot of another has a later fork. | A fork does not say whether it was forced. After a plain restart of one cell between two cells' partial backups, the lost cell's marker would stay, and the commands would refuse for good. |
| Join two histories that share a fork. | It misses a cell whose first cold start was the forced one. |
| Record the cell or the ended history in the snapshot. | It changes the backup's format and the `ADOPT` record, and repairs no existing backup. |

Without one, the snapshots equal those of two cells of which one has restarted, and there the marker must be withdrawn. So no rule at the restore can tell them apart.

**Fix.** The backup knows each group's cell, so it no longer writes such a directory. A partial backup is refused if it would keep a snapshot of the same cell from an unrelated history, and one of the two groups is an added one.
A backup of the kept group itself was already refused after a forced start.

**Cost.** After a restore of two cells into one, a partial backup that omits the other cell's groups needs a new path, as the manual asks after any change of history.

**Limit.** A directory that an earlier release wrote in this way stays ambiguous. Take a complete backup into a new path.

**Tests.** `BackupDirectoryTest.partialBackupKeepsNoSnapshotFromBeforeItsCellsForcedStart`. It replaces an expected failure that asked the restore to tell those equal snapshots apart. No real cell has run the case.
