# After a forced start, a restore can count one cell twice

Found by an independent tester (a model), from reading. Reproduced in a unit test, and **open**.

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

Without one, the snapshots equal those of two cells of which one has restarted, and there the marker must be withdrawn.

**Test.** `BackupDirectoryTest.historyBeforeAForcedStartCountsAsNoCell` is expected to fail. Its snapshots are those of `restoreRetiresCellsOnlyIfItsGroupsComeFromAllOfThem` but for their order, so a fix must add its evidence to them.
