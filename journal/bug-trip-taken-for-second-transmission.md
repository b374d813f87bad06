# A time-tagged trip was taken for the second transmission of an earlier report

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A breaker was opened and closed, reported without time tags and with cause 11. Its time-tagged trip 8 s later
raised no alarm.

**Cause.** Any tagged report that equalled an untagged one of the last 30 s was dropped, even if it changed the point.

**Fix.** One that changes the point is dropped only if it has the same cause and follows within 2 s, as the copies of a pulse do.
Otherwise it is a possible repeat. An outstation that, for one point and cause, sends two changes only without tags and a third
only with one, all in 2 s, has the frames of a double transmission, and its third change raises no alarm.

**Cost.** The second copies of a pulse are raised with the flag if they are over 2 s late.

**Test.** `AlarmDetectorTest.raisesTaggedReturnToValueOfEarlierUntaggedReport`.
