# `acknowledge(cursor)` was refused for a cursor from `withNextSequence`

Found by an independent tester (a model) of [the fix](replayed-acknowledgement-removes-other-event.md).

**Symptom.** 3 of 3 handled commands stayed in the outbox, without a fault.

**Cause.** The time of the cursor's log entry served as a bound, but `withNextSequence` does not advance that entry.

**Fix.** Such a cursor now [takes its bound from its subscription](number-only-cursor-misses-restore.md). `watch` keeps its timestamp across a gap.

**Test.** `GroupClientTest.acknowledgesCursorThatWasAdvancedByNumber`.
