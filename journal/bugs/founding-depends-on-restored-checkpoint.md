# A new group's rows depended on the checkpoint from which its replica started

Found by an independent tester (a model), on real hosts: `reproductions/core/founding-depends-on-restored-checkpoint`. The [founding from the log](stale-placement-founds-other-groups.md) caused it.

**Symptom.** A new cell of several shards lost power between a shard's first checkpoint and its first `PLACEMENT` record. Correct replicas that started from different checkpoints then exited as diverged.

**Cause.** An absent group's `Executor` kept the epoch of its restored checkpoint. Its first view then recorded the end of that epoch, but only in the replicas that had restored the earlier checkpoint.

The first view also used `mayEndReplay` of the last view that the replica had applied, or the default if it had applied none. With a verified application, that changed the row of the rounds, also in an added or moved group.

**Fix.** An absent group follows the shard's epoch, and a first view always counts as the possible end of a replay. Only the revised rules use either value there. It costs nothing.

**Test.** `FirstViewTest`, of which 3 of 4 cases failed before. The script passed in its one run with the fix.
