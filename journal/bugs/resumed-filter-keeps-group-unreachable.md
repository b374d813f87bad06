# A resumed filter never ended the outage of a group that it no longer follows

Found by an independent tester (a model), from reading. [The fix for resumed streams](resumed-stream-omits-reachable.md) omitted this case. Fixed.

**Symptom.** `watch --substations 1` started during an outage, so it followed all groups, and reported each as `unreachable`. Restarted at its cursor, it reported only the substation's group as `reachable`.

**Cause.** Only a group that the resumed subscription had followed could leave the cursor's list of outages.

**Fix.** Each selected group that the filter does not need ends its outage, as in a running subscription. It has no cost.

**Tests.** `AssignedSubstationTest.resumedFilterEndsTheOutageOfAGroupThatItNoLongerNeeds`, and the script `fixes-of-clients/resumed-filter-keeps-group-unreachable`.
