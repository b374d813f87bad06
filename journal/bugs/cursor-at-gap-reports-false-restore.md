# A cursor that was saved at a gap could report a restore that had not happened

Found by an independent tester (a model), from reading. Fixed.

**Symptom.** `InvalidCursorException`, or `history_change` and a replay, if 2 hostile members and a lagging one supplied the gap's last event.

**Cause.** Such a cursor has the time of the event before the gap, so the dropped event looked like a later one with its number.

**Fix.** The bound is the time of the cursor's log entry, if that is later. The list of forks checks that entry itself.

**Not covered.** A gap whose last event is newer than every entry that the client had seen, which takes a stream that overflows within one lease.

**Test.** `NumberCursorTest.cursorAfterGapIsValidIfItsLastDroppedEventArrives`, which failed before.
