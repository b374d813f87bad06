# After a restore into fewer cells, the administrator's commands refused

Found by an independent tester (a model), from reading. Reproduced on real hosts: `experiments/finds/operator/restore-keeps-lost-cell`.

**Symptom.** A backup of two cells was restored into one, from a copy of `fleet` that preceded the second. `client add` and `backup` then said that the directory lacks `cell=1`, for good.

**Cause.** The restored rosters had the lost cell's [marker](../roster-markers.md), and nothing could withdraw it.

**Fix.** A greater marker without the flag says that a cell has no groups. `restore` sends one for each marked cell without groups, if the restored groups come from as many cells as are marked.
Their history ids tell that. After a restore from fewer cells the refusal stays, since the other cell may still run. `group add` raises the marker again.

**Cost.** A restore from several cells fetches the rosters at its end.

**Still open.** It withdraws markers only when it runs in `fleet`, so repeat it there after one with a copied bundle.
Cells that were upgraded from 0.1.0 share a history id, and then count as one, so the refusal stays.

**Test.** The script, and `ClientListTest.restoreOfAllCellsGroupsRetiresTheMarkerOfALostCell`. `LostCellIT.addsClientAfterRestoreWithCopiedBundle` is expected to fail.
