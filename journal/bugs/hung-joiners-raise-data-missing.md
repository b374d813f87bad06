# Joiners that hung in the application raised `data_missing`

**Found by.** An independent tester (a model), on a cell.

**How it showed.** After a replay with a version that still hung, the alarm was raised at the join timeout, although every replica had all data. Its runbook leads to the restore of a backup.

**Cause.** A joiner was shown as `blocked` after its timeout if it had been anything but active, so also if it had been `silent`.

**Fix.** It must have reported itself as blocked. A joiner that lacks data keeps sending heartbeats, and one that hangs sends none.

**Cost.** None.

**Test.** `RebuildTest.silentJoinerThatTimedOutDoesNotCountAsBlocked`. `OutageTest.blockedJoinerStaysBlockedThroughItsTimeout` used a silent joiner, and so asserted this bug.
Its joiner now reports itself as blocked; its limit and assertion are unchanged.
