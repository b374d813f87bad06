# A skip list made the steps of a call random

**Found by.** An independent tester (a model).

**How it showed.** Updates sorted records in a `ConcurrentSkipListSet`. One that failed with `RejectedException` was applied, and the group raised `diverged`.

**Cause.** The JDK draws each node's level from the thread's secondary random seed, so the comparisons in the jar differed, and replicas reached a work limit at different calls.

**Fix.** `SkipListLevels` sets that seed before each initializer and each call. A call's seed comes from the log index and a checksum of the payload, so its
repetition has the same one. The JDK's classes stay, and with them their serialized form.

**Tried and failed.** With one constant seed, a list in a field that gains one node in each call gets equal levels, and its searches become linear.

**Cost.** A CRC32C of the payload for each call. The replica depends on a private field of `Thread`, which JDK 17 and 25 have.

**Test.** `CallBudgetTest.takesEqualStepsInASkipList` and `keepsASkipListInAFieldBalancedAndEqualAtEachMember`. The second also fails with a constant seed.
