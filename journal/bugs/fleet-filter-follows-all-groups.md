# `FleetClient` followed every group for a filter on one substation

Found by an independent tester (a model). Fixed. The fix of [filter-follows-wrong-group](filter-follows-wrong-group.md) caused it, and no release had it.

**Symptom.** In a healthy cell, a resumed subscription got a `Gap` for each other group, and a snapshot got their `SnapshotEnd`.

**Cause.** The manual's constructor has asked no cell, so each group was a candidate.

**Fix.** The subscription's thread fetches the assignments, for at most 5 s, before it selects the groups.

**Cost.** The first such subscription starts one exchange later. A substation outside the selection or the bundle gives a `Failure`, and not an exception from `subscribe`.

**While a cell does not answer.** At first all selected groups were then followed until the subscription ended, with a `Gap` for each that the cursor lacked. Now only the silent cell's groups and the
substation's default group are followed, and each is left once an answer rules it out. Before such a group reports that gap, it is asked whether it has ever had the substation, which costs a query for each.
Waiting for the assignments instead would hide the substation's events for as long as an unrelated cell is down. Until the answer, such a group still gives its views and its `SnapshotEnd`.

**Tests.** `AssignedSubstationTest.filterFollowsOnlyTheAssignedGroup`, `filterLeavesAGroupOnceTheCellHasRuledItOut` and `unconfirmedGroupReportsAGapOnlyIfItHasTheSubstation`.
