# Training an image with two application versions exceeded the thread limit

**Found by.** `ApplicationUpgradeIT.eachGroupKeepsItsResultsInAnUnfinishedRollout`, which is also its test.

**How it showed.** Every training run of the image ended with `unable to create native thread`, so the image could not be pinned.

**Cause.** The run has 5 replicas, but its sandbox had the 256 threads of one. With a worker for each version they used about 240, and the JVM that assembles the cache did not start.

**Wrong guess.** That concurrent runs shared a user. It failed again with reserved users.

**Fix.** The run gets the limit of 5 replicas. Other sandboxed commands keep 256.
