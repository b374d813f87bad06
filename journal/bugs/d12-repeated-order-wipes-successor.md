# A repeated order wiped the rebuild that was under way

**Found by.** A benchmark run. An independent tester (a model) wrote the reproduction.

**How it showed.** `rebuild --timeout 2` in a retry loop wiped a slot 11 times, and never finished.

**Cause.** Each order created a new occupant.

**Fix.** An order for a slot in an ordered rebuild follows that rebuild. It replaces it only if another image has been
pinned, or after 16 × T_D.

**Cost.** To wipe the new replica as well, an operator orders again once it is a member.

**Test.** `RebuildTest.repeatedOrderFollowsTheRebuildThatIsUnderWay` and
`RolloutTest.repeatedOrderReplacesAJoinerOnAnOutdatedImage`.

**A false report.** The original script still showed several wipes on 0.4.0. It lets each rebuild end between two commands, and the next command then rightly orders a new one.
Its replacement, `reproductions/quorum/repeated-order-follows-rebuild`, blocks the wipe until 4 orders have timed out. It counted 4 wipes on `abfde75`, without the `rebuild_deadline_s` that this release lacks, and 1 on 0.4.0 and since.
