# `watch` removed new commands with a cursor that it then refused

Found by an independent tester (a model).

**Symptom.** After a restore, 3 of 3 new commands were lost.

**Cause.** `onStart` preceded the check of the cursor, and `watch` acknowledged that position by its number.

**Fix.** The cursor is checked against the forks before `onStart`, and its acknowledgement removes no event later than
its last. See [event identity](../event-identity.md).

**Test.** `HistoryChangeIT.numberNeverNamesAnotherCommand`, `StreamsTest.acknowledgementOfAnotherHistoryRemovesNothing`.
