# `FleetClient` followed every group for a filter on one substation

Found by an independent tester (a model). Fixed. The fix of [filter-follows-wrong-group](filter-follows-wrong-group.md) caused it, and no release had it.

**Symptom.** In a healthy cell, a resumed subscription got a `Gap` for each other group, and a snapshot got their `SnapshotEnd`.

**Cause.** The manual's constructor has asked no cell, so each group was a candidate.

**Fix.** The subscription's thread fetches the assignments, for at most 5 s, before it selects the groups.

**Cost.** The first such subscription starts one exchange later. A substation outside the selection or the bundle gives a `Failure`, and not an exception from `subscribe`.

**Not covered.** If a cell does not answer then, all selected groups are followed until the subscription ends, with a `Gap` for each that the cursor lacks.

**Test.** `AssignedSubstationTest.filterFollowsOnlyTheAssignedGroup`.
