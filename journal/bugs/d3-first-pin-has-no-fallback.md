# A faulty image that was pinned before the first join was retried for ever

**Found by.** The simulator, with seeds 29340 and 59197. An independent tester (a model) reproduced it on processes.

**How it showed.** `rollout_halted`, `crash_loop` and no member, although the first image worked.

**Cause.** The fallback was the image of a present or former member, and the group had none.

**Fix.** `Rollout` keeps the last pin that did not fail. A group that has never had a member falls back to it, and
selects its first application version again if a joiner on the faulty image had set it.

**Cost.** One image in the snapshot. After two faulty pins in a row, with no failure in between, the operator must still
pin again.

**Test.** `RolloutTest.fallsBackToThePreviousPinBeforeTheFirstMember`.
