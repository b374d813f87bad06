# A subscriber that advanced its parsed cursor could not pass a gap

Found by an independent tester (a model) of [the fix](number-only-cursor-misses-restore.md) that caused it.

**Symptom.** A worker for 0.2.0 called `withNextSequence` on its parsed cursor in `onGap`, as that method's Javadoc allowed. The call threw, which ended
the subscription at every start.

**Cause.** Only the cursor of `onStart` referred to the listener's progress, from which the method takes its log position.

**Fix.** During a listener's call, any cursor of the same stream and history takes that listener's position. It counts no event as handled that the
listener has skipped. Outside of a listener's call, a parsed cursor still throws for a later number.

**Test.** `NumberCursorTest.parsedCursorPassesGapAndDetectsRestore` and `parsedCursorTakesOnlyItsOwnStreamsProgressAndCountsNoSkippedEvent`.
