# Four busy listeners stalled every future of a runtime

Found by an independent tester (a model).

**Symptom.** A message with a timeout of 3 s completed after 20 to 39 s.

**Cause.** Listeners and completions shared a `ForkJoinPool` of 4, whose workers prefer their own tasks, and which added
a thread for a `join` only if none was active.

**Fix.** Listeners run on a cached pool, and the completions' pool adds a thread for every `join`. The message takes 6
ms. Cost: a thread for each listener that is in a call.

**Test.** `GroupClientTest.completesFuturesAndCallsListenersBesideManyBlockedListeners`.
