# A filter on a substation of another cell followed the wrong group in silence

Found by an independent tester (a model). Fixed.

**Symptom.** A console's bundle had no group of an added cell. `watch --substations 1`, for a substation of that cell, kept running and printed neither its alarm nor an error. So did `serve`.

**Cause.** A placement lists only its own cell's assignments. Once the bundle's cells had answered, [the default group](filter-follows-wrong-group.md) counted as certain.

**Fix.** If the deployment has groups in other cells, `ForeignSubstationCheck` asks the default group about each selected substation without an assignment. If that group lacks it, the listener gets one `failure`,
which names those groups and has the first as its `group`.

**Rejected.** Ending the subscription. The console cannot tell this case from a substation that has yet to be added, and the manual promises to follow that one.

**Cost.** [A repeated query](filter-misses-reassigned-substation.md) for each such substation, and a `failure` also for one that is added to a followed group later. `watch` keeps running after it.

**Tests.** `AssignedSubstationTest.filterReportsASubstationThatMayBeInACellThatTheBundleLacks` failed before. The script is `clients/filter-misses-substation-of-other-cell`.
