# A queued event was delivered as live after an epoch had expired it

Found by an independent tester (a model).

**Symptom.** `onEvent` got a command for which `mayHaveExpired` was true.

**Cause.** `EventDispatcher` checked only the elapsed time.

**Fix.** It also checks the epoch.

**Test.** `GroupClientTest.withholdsQueuedEventOnceAnEpochHasBegun`.
