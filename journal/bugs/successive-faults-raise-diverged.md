# One hostile member at a time raised `diverged` on a correct application

Found by an independent tester (a model). Fixed.

**Symptom.** Three replicas each claimed to contradict one checkpoint, each after the previous one's rebuild. The group had `confirmed_results_may_be_lost` until its next version.

**Cause.** A host repeated its replica's report for 5 minutes, also after the rebuild, so the coordinator counted 3 slots that were never hostile together.

**Fix.** Once a rebuild of the slot has begun, the host repeats a report only until it is 5 s old. The coordinator keeps it for 3 s more, and a removed replica counts as hostile for 10 s.

**Cost.** A real contradiction is not reported for the group if one of its 3 replicas is rebuilt, and reported over 5 s before the last. Each host still raises `replica_diverged`.

**Tests.** `SuccessiveFaultsTest.contradictionOfARebuiltSlotDoesNotCount`, which failed before, and `contradictionOfARestartedSlotStillCounts`.
