# A running filter missed the reassignment of its substation to another cell

Found by an independent tester (a model), in a check of [the fix for other cells](filter-misses-substation-of-other-cell.md). Fixed.

**Symptom.** While `watch --substations 0` ran, that substation was revoked and added to a cell that the console's bundle lacks. `watch` printed neither its alarm nor a `failure`. A later `watch` got the `failure`.

**Cause.** `ForeignSubstationCheck` asked the default group once, and took the answer that it has the substation as final.

**Fix.** Only an absence is final. The query is repeated while the substation has no assignment and the deployment has groups in cells that the bundle lacks.

**Cost.** Such a subscription sends one ordered query for each of those substations every 5 s, or every n s for n above 5. That is at most one a second on average, and the `failure` can take 64 s with 64 substations.
A reassignment within the bundle's cells can give the `failure` too, if the query precedes the next fetch of the placement. The new group is still followed.

**Tests.** `AssignedSubstationTest.filterReportsASubstationThatLeavesItsDefaultGroup` failed before. The script `clients/filter-misses-reassigned-substation` needs two cells, and was not run after the fix.
