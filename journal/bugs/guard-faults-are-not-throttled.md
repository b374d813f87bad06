# An extension that reads the clock replaces workers without a pause

**Found by.** An independent tester (a model).

**How it showed.** One host replaced 43 workers in 40 s, and 2,274 of 2,600 updates failed on a busy machine.

**Cause.** Only a timeout charged the extension's account. An aborted call was an ordinary rejection, whose measured work is capped for a substation.

**Fix.** The effects of an aborted call carry a flag, on which 4 members agree. It charges an extension's timer or validation, or a view's timer, like a timeout. The script then counted 6 workers and no failed update.

**Cost.** A batch of events shares one call's budget, so a backlog of valid but expensive events aborts calls, and would now have been throttled again and again. The inbox therefore keeps
its batches at a quarter of a failed size until it is empty.

**Test.** `DeferredCallTest.abortedEventsCostOneWorkerIn8Seconds` and `backlogOfExpensiveEventsStopsExceedingTheCallsBudget`.
