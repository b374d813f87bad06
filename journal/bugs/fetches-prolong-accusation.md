# A member that was accused of flooding stayed accused while it fetched batches

Found by an independent tester (a model), from reading. Reproduced in the simulator, and fixed.

**Symptom.** A member that had stopped flooding was still accused 15 s later, with 40 fetches a second beside 100 commits.

**Cause.** Each fetch of an accused member counted as waste, at 20 times the price, even if a commit explained it. So 7 fetches a second kept the accusation.

**Fix.** A fetch that a commit explains is never waste. That includes one that is refused for the rate of bytes, which a client's large requests can cause.

**Cost.** An accused member gets its 2 free fetches for each commit, as any other does.

**Test.** `OrderingAttackTest.fetchesOfCommittedBatchesProlongNoAccusation`, which failed before. The refused fetches have no test of their own.
