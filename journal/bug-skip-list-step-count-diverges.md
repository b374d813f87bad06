# A skip list makes the steps of a call random (open)

**Found by.** An independent tester (a model).

**How it showed.** Updates sorted records in a `ConcurrentSkipListSet`. One that failed with `RejectedException` was applied, and the group raised `diverged`.

**Cause.** The JDK draws each node's level at random, so the comparisons in the jar differ, and replicas reach a work limit at different calls.

**Fix.** None was attempted, for lack of time.

**Test.** `CallBudgetTest.takesEqualStepsInASkipList` is expected to fail.
