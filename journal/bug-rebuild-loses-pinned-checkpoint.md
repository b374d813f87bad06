# Members released a joiner's checkpoint far below their disk limit (partly open)

**Found by.** An independent tester (a model) suspected it from the source of [the disk budget](bug-correct-replica-exceeds-resource-limits.md), after two rebuilds under
scattered writes had taken 59 s and 70 s. A test of a replica's core reproduced the release. No release of Gridcast had it.

**How it showed.** If each checkpoint rewrote the whole state, members released a joiner's checkpoint at the second commit after it, whatever `state_mib` was.
By the source, a joiner that needs longer for its transfer then waits for 15 s and restarts. None of its nodes is in the new checkpoint, so this repeats while the load lasts.

**Cause.** The budget was 2.5 times the present state, and a pinned checkpoint is the third copy.

**Fix.** The budget [follows `state_mib`](bug-paced-checkpoint-stalls-group.md). Even above it, members keep the pinned checkpoints if whole copies of them and of 3 others fit under the host's limit.
So one joiner keeps its checkpoint under any writes, up to a state of 75% of `state_mib`.

**Cost.** More disk space during a rebuild, within the same limit.

**Test.** `DeliveryTest.releasesAJoinersCheckpointOnlyAboveTheDiskBudget`.

## What is still open

With a larger state, or several joiners, the copies do not fit under the limit at which a host kills its replica. Writes that replace most leaves between two checkpoints
can then keep a slow rebuild `overdue` until they end, or `state_mib` is raised. A higher limit would also give a hostile replica more disk, and was not tried.
`DeliveryTest.keepsAJoinersCheckpointOfAFullStateUnderScatteredWrites` is expected to fail.
