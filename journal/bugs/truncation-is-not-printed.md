# `cold-start --accept-data-loss` truncated a log without saying so

**Found by.** An independent tester (a model) of that command's new steps, on real processes. No release had it.

**How it showed.** After a restore of a quiet group the command printed only that it tried an older checkpoint, and a confirmed value was gone.

**Cause.** It printed a step only if the missing index had changed. A missing checkpoint and the missing batch that ends it have the same index.

**Fix.** It compares the step and the kept index, and prints each step before it orders it.

**Test.** `GroupRecovererTest`.
