# A repeated order wiped the rebuild that was under way

**Found by.** A benchmark run. An independent tester (a model) wrote the reproduction.

**How it showed.** `rebuild --timeout 2` in a retry loop wiped a slot 11 times, and never finished.

**Cause.** Each order created a new occupant.

**Fix.** An order for a slot in an ordered rebuild follows that rebuild. It replaces it only if another image has been
pinned, or after 16 × T_D.

**Cost.** To wipe the new replica as well, an operator orders again once it is a member.

**Test.** `RebuildTest.repeatedOrderFollowsTheRebuildThatIsUnderWay` and
`RolloutTest.repeatedOrderReplacesAJoinerOnAnOutdatedImage`.
