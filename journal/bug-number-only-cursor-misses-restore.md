# A cursor that was advanced by a number skips events after a restore

Open. A lead of an independent tester (a model), reproduced against a scripted group.

**Symptom.** A program saves `start.withNextSequence(n)` or a cursor from `StreamCursor.create`. A restore withdraws its last events, and new ones
reuse their numbers. The cursor is accepted, so the new events below `n` are skipped, and `consumeOutbox` or `acknowledge(cursor)` removes them.
Cursors from `advancePast`, which the manual and `watch` use, are not affected.

**Cause.** Such a cursor has neither the time nor the log entry of its last event.

**Why no check can tell.** In one run, events 1 to 3 are handled, a restore withdraws them, and 3 new ones follow. In another, a power failure
precedes events 1 to 3, which are then handled. The cursor's text, the forks and the stream are equal, and only the second cursor may resume.

**Tried and failed.** Refusing such a cursor if its event follows a fork refused valid ones after [a plain restart](bug-power-failure-invalidates-cursor.md).
Bounding its acknowledgement by the time of its log entry [left handled events](bug-cursor-acknowledgement-refused.md) in the outbox.

**Not tried.** Removing both methods, which breaks the programs of release 0.2.0 that call them.

**Test.** `ForkTest.restoreInvalidatesNewCursorWithoutTimestamp` and `cursorWithoutTimestampAcknowledgesNoEventThatFollowsRestore` are expected to fail.
