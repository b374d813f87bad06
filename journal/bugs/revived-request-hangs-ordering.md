# A revived request kept the ordering thread in an endless loop

**Found by.** The simulator: `simulate --first-seed 9300001 --seeds 1000 --timers --verified` never ended. Three such timeouts were first put down to a busy machine.
A thread dump then showed one replica in `GroupOrdering.runTimers`.

**Cause.** Inferred from the code. A retried request can be in two open batches of its proposer. When both were closed, it was queued twice, and its removal took only one entry.
Under backpressure the other entry gave the removed request a timer, which nothing ever cleared.

**Fix.** `BatchSelector.returnRequests` queues each request once.

**Test.** That command now ends, with no failed seed. `BatchSelectorTest.removesARequestThatWasReturnedFromTwoBatches` checks that no second entry remains.
