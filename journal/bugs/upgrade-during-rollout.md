# An upgrade during a rollout changed a confirmed value

Found by an independent tester (a model), with the script `operator/upgrade-during-rollout`. Fixed.

**How it showed.** Group 0 ran v2 and group 1 ran v1. A write that group 1 had confirmed as `v1` read `v2` after the upgrade.

**Cause.** Every group was replayed with the most frequent image of the whole cell.

**Fix.** `ReleasedApplications` selects each group's code. For 0.2.0 the log names the version of each entry. For 0.1.0 it is the application of at
least 5 slots; with fewer, 3 slots could have given the other answer, and the upgrade refuses before it changes anything. It counts slots and
not members, since stopping the hosts one by one removes members. The new image holds every active version, each group keeps its own, and
the cell starts with a halted rollout.

**Rejected.** Continuing the rollout: a pinned application that cannot be loaded would end every replica, and the new cell has no earlier image to fall back on.

**Cost.** A rollout that no group has activated is dropped, and has to be built and pinned again.

**Tests.** `ReleasedApplicationsTest`, and `ApplicationUpgradeIT.eachGroupKeepsItsResultsInAnUnfinishedRollout`.
