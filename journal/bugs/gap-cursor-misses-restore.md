# A cursor that was saved at a gap skipped commands after a restore

Found by an independent tester (a model) of [the fix for cursors with only a number](number-only-cursor-misses-restore.md).

**Symptom.** A standby had removed commands 2 to 4, and the worker saved its cursor in `onGap`. After a restore, new commands 2 and 3 were live and 4
had expired. The cursor was accepted, and skipped them.

**Cause.** It had the log entry of the event before the gap, and the event that could show the restore was dropped.

**Fix.** At a gap it takes the latest log entry that the client has seen, which includes the read that locates the subscription's start.

**Open.** A gap of events that are newer than the client's last lease or reply still depends on the retained event. It takes a backup from the seconds between the two, and no later event before the restore.
The skipped numbers were reported as missing. The gap's frame cannot name the entry, since 3 members need not agree on it.

**Tried and not adopted.** [read-before-gap.patch](../../experiments/client-delivery/read-before-gap.patch) holds a gap beyond the stream's last known end until an ordered read has given a later entry.
This bug's test then passes, and so do 316 of the client's other 317. `SubscriptionTest.coalescesPositionFramesOfShortGaps` gets none of its 50 gaps: they lie beyond the end that its scripted group reports, so they are held for good.
Releasing a gap after any later read would end that stall. Each gap would still delay the commands behind it by an ordered read, and for as long as the group commits nothing. The patch has run in neither the simulator nor a real cell.

**Test.** `NumberCursorTest.restoreInvalidatesCursorAfterGapWhoseLastNumberIsDroppedAgain`, and `restoreInvalidatesCursorAfterGapThatIsNewerThanTheLease`, which is expected to fail.
