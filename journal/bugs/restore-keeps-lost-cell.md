# After a restore into fewer cells, the administrator's commands refused

Found by an independent tester (a model), from reading. Reproduced on real hosts: `reproductions/operator/restore-keeps-lost-cell`.

**Symptom.** A backup of two cells was restored into one, from a copy of `fleet` that preceded the second. `client add` and `backup` then said that the directory lacks `cell=1`, for good.

**Cause.** The restored rosters had the lost cell's [marker](../roster-markers.md), and nothing could withdraw it.

**Fix.** A greater marker without the flag says that a cell has no groups. `restore` sends one for each marked cell without groups, if the restored groups come from as many cells as are marked.
Their history ids tell that. After a restore from fewer cells the refusal stays, since the other cell may still run. `group add` raises the marker again.

The first fix did that only in `fleet`, since it went through the directory's rosters. `restore` now takes the markers from the backup's newest snapshot, and sends their successors with the administrator's bundle.
So a late repeat also leaves a marker that `group add` has raised since. Cells from 0.1.0 share a history id, so the cells of initial groups are counted by their keys.

**Cost.** A restore from several cells, with the same keys, reads one group's files again.

**Limit.** A bundle names no cell's number. Those with initial groups are numbered from 0, but an added one may follow an empty cell. So if a copied bundle has an added cell and another is lost,
`restore` loads the groups, exits with 2, and asks for a repeat in `fleet`. A bundle or a `fleet` that precedes a live cell still takes that cell for a lost one of the same number.

**Tests.** The script, `LostCellIT`, and `ClientListTest.restoreOfAllCellsGroupsRetiresTheMarkerOfALostCell`. No test has two cells from 0.1.0.
`BackupDirectoryTest.restoreRetiresCellsOnlyIfItsGroupsComeFromAllOfThem` covers the restore from fewer cells.

## One cell with two histories

**How it showed.** An independent tester (a model) found it by reading. A `backup --groups` after a restore keeps the other groups' snapshots from the earlier history. One cell then counted as two, so a restore from an old `fleet` could retire a live cell.

**Fix.** Initial groups count by their cells' keys alone. An added group does not count if the newest snapshot lists its history as an earlier one.

**Limit.** From reading, an added group still counts twice if no initial group has its history, and the newest snapshot is of a group that was added after the restore. Closing that would read the files of every group again.

**Tests.** `BackupDirectoryTest.initialGroupsOfOneCellCountOnceAcrossHistories` and `historyBeforeARestoreCountsAsNoCell`.
`LostCellIT` used two initial groups of one cell with different histories to stand in for two cells, which is this bug. Its second group is now an added one.
