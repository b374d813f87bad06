# After a restore into fewer cells, the administrator's commands refused

Found by an independent tester (a model), from reading. Reproduced on real hosts: `experiments/finds/operator/restore-keeps-lost-cell`.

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
