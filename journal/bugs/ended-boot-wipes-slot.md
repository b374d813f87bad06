# A slot was wiped for the silence of a replica that had ended with its host

**Found by.** The simulator's seed 60652. An independent tester (a model) traced it.

**Symptom.** After a power failure, a host with a slow log disk needed 5.5 s to restart its replica. The members accused the dead incarnation, and the slot was rebuilt as a suspect.

**Cause.** `RebuildScheduler.checkAccusations` spared a silent host, but not one that answered from a new boot.

**Fix.** The coordinator stops such an incarnation with `HOST_RESTARTED`, as the host's launch would. The slot keeps its directory.

**Rejected.** Letting the simulator's checker excuse every accusation of a host with a slow log disk. The exclusion really was needless, so the checker is unchanged.

**Cost.** None.

**Test.** `RebuildTest.silenceOfAnIncarnationOfAnEarlierBootCausesNoWipe`, which failed before.
