# Draining a queue row by row was rejected

**Found by.** A reviewer (a model), from the source.

**How it showed.** A loop of `scan(..., 1)` and `delete` exceeded the limit on state access long before 3,000 rows.

**Cause.** Each scan stepped over all of the call's earlier deletions, and merged all of its later writes.

**Fix.** The transaction remembers the ranges in which it found only its own deletions, and merges no more writes than the scan can return.

**Cost.** None.

**Test.** `StateAccessTest.drainsAQueueOneRowAtATime`, and `scansLikeASortedSetAmongItsOwnWrites` for the results.
