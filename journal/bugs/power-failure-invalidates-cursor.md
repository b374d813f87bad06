# A cold start invalidated a cursor without a timestamp

Found by an independent tester (a model) of [the fix](old-cursor-misses-fork.md).

**Symptom.** A cursor from `at(1)` and `withNextSequence` was refused after a plain restart.

**Cause.** Every cursor without a timestamp and a log entry was taken for one from before the upgrade.

**Fix.** Only the parsers of the old formats mark a cursor so.

**Test.** `ForkTest.powerFailureInvalidatesNoNewCursorWithoutTimestamp`.
