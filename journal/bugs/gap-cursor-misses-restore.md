# A cursor that was saved at a gap skipped commands after a restore

Found by an independent tester (a model) of [the fix for cursors with only a number](number-only-cursor-misses-restore.md).

**Symptom.** A standby had removed commands 2 to 4, and the worker saved its cursor in `onGap`. After a restore, new commands 2 and 3 were live and 4
had expired. The cursor was accepted, and skipped them.

**Cause.** It had the log entry of the event before the gap, and the event that could show the restore was dropped.

**Fix.** At a gap it takes the latest log entry that the client has seen, which includes the read that locates the subscription's start.

**Open.** A gap of events that are newer than the client's last lease or reply still depends on the retained event. It takes a backup from the seconds between the two, and no later event before the restore.
The skipped numbers were reported as missing. A fix would hold each gap until a newer lease, which delays every command behind an acknowledged one by a round trip, or add the entry to the gap's frame, on which
3 members need not agree. Neither was built.

**Test.** `NumberCursorTest.restoreInvalidatesCursorAfterGapWhoseLastNumberIsDroppedAgain`, and `restoreInvalidatesCursorAfterGapThatIsNewerThanTheLease`, which is expected to fail.
