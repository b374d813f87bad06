# A cursor that was saved at a gap skipped commands after a restore

Found by an independent tester (a model) of [the fix for cursors with only a number](number-only-cursor-misses-restore.md).

**Symptom.** A standby had removed commands 2 to 4, and the worker saved its cursor in `onGap`. After a restore, new commands 2 and 3 were live and 4
had expired. The cursor was accepted, and skipped them.

**Cause.** It had the log entry of the event before the gap, and the event that could show the restore was dropped.

**Fix.** At a gap it takes the latest log entry that the client has seen, which includes the read that locates the subscription's start.

**Second cause.** A gap of events that are newer than the client's last lease or reply had no such entry. The gap's frame cannot name one, since 3 members need not agree on it.

**Second fix.** `PendingRanges` holds the report of such a gap until the client has seen a later entry. The next event supplies one at once. Only a gap at the stream's end needs an ordered read, and a rejected read serves too.
The follower's window moves on meanwhile, so no event waits for the read. If all links are lost first, the gap is read again, since a restore may have filled it.

**Tried and replaced.** A prototype stopped the follower at the gap until the read had been answered. That delayed each command behind a gap, for as long as the group committed nothing.

**Cost.** One ordered read for a gap that no event follows, with at most one outstanding for each subscription. That gap is reported a round trip later, or once the group commits again.

**Tests.** `NumberCursorTest.restoreInvalidatesCursorAfterGapWhoseLastNumberIsDroppedAgain` and `restoreInvalidatesCursorAfterGapThatIsNewerThanTheLease`.
In `SubscriptionTest`: `eventAfterGapWaitsForNoRead`, `reportsFinalGapOnceAReadHasCommitted`, `reportsFinalGapWhoseReadIsRejected` and `restoreDiscardsUnreportedGap`.
