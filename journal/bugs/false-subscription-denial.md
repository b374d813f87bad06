# A throttled subscription ends as denied

**Found by.** The simulator. An independent tester (a model) traced it.

**How it showed.** A permitted console got `SubscriptionDeniedException` in seed 16660 with `--timers --verified`.

**Cause.** The twentieth temporary rejection of its position request counted as a denial. All were for its work budget, whose throttle each timeout extends.

**Fix.** Only timeouts of the check count.

**Cost.** None.

**Test.** `SubscriptionTest.startsAfterAnyNumberOfRefusalsForTheWorkBudget`.
