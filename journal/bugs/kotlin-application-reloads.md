# Reloads exhausted the memory of the training run

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md).

**How it showed.** With Kotlin's library and Jackson in the jar, `dev` was ready after 69 s instead of 13 s, and the training run ended with `insufficient memory`.

**Cause.** The training run has 5 replicas in one JVM and takes a checkpoint every 100 ms. Each replica loaded the application again after each one.

**Fix.** The training run loads the application once for each replica.

**Cost.** None.

**Test.** `InstanceReplacementTest.loadsOneInstanceInATrainingRun`.
