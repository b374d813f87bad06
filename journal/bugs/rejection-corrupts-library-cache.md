# A rejection left a library's cache damaged

**Found by.** An independent tester (a model).

**How it showed.** A call was rejected inside a Guava cache. After 3 rebuilds the same message got two different reasons, and 3 members ended with `replica_diverged`.

**Cause.** No `finally` block runs after a rejection by the budget, so Guava's placeholder stayed in its map in the older JVMs.

**Fix.** After such a rejection, also of a prediction, the next call gets a new class loader and instance. A spare one is loaded in the background from the first
call on. The rejection is priced at the call's limit plus 0.1 ms for each class, so a sender with a large jar waits while the next spare loads.

**Cost.** The application is loaded twice in each replica, and runs interpreted again after a rejection. If several senders cause rejections within one load time,
which is 0.7 s with Jackson, the group waits for the load.

**Test.** `CallBudgetTest.discardsTheFieldsThatAnAbortedCallHasDamaged`.

Running `finally` blocks would not help a step limit that strikes in the middle of an update, and the manual promises that none runs.
