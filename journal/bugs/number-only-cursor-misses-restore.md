# A cursor that was advanced by a number skipped events after a restore

A lead of an independent tester (a model), reproduced against a scripted group.

**Symptom.** A program saved `start.withNextSequence(n)` or a cursor from `StreamCursor.create`. A restore withdrew its last events, and new ones
reused their numbers. The cursor was accepted, so the new events below `n` were skipped, and `consumeOutbox` or `acknowledge(cursor)` removed them.

**Cause.** Such a cursor had neither the time nor the log entry of its last event. No later check can replace them: after a restore and 3 new
events, and after a power failure that preceded 3 handled ones, the cursor's text, the forks and the stream are equal.

**Fix.** The cursor that a listener gets in `onStart` or `onHistoryChange` refers to that listener's progress, so `withNextSequence` and `withPosition`
take the time and the log entry of the last event that it was given. After a gap the time stays, so a retained event with a missing number shows a
restore; `watch --from 1` had no time there either. Both throw for a later number without a time, and `StreamCursor.create` is no longer public.
The record's constructors made the same cursor, so `StreamCursor` is now a class without a public one, and `withLastEntry` is not public either.

**Cost.** A program that advances a parsed cursor by a number [outside its listener](parsed-cursor-throws-at-gap.md), skips ahead, or calls `create` or a constructor, needs an upgrade step. The manual of 0.2.0 had none of
these. A cursor of a thread that lags behind its listener is also refused if a restore withdraws only the listener's later events.

**Tried and failed.** Refusing such a cursor if its event follows a fork refused valid ones after [a plain restart](power-failure-invalidates-cursor.md).
Bounding its acknowledgement by the time of its start [left handled events](cursor-acknowledgement-refused.md) in the outbox.

**Test.** `NumberCursorTest`, and `StreamCursorTest.hasNoPublicConstructor`.
