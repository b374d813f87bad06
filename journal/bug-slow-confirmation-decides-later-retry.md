# A slow confirmation can decide a later retry

**Open.** Found by an independent tester (a model), in 2 of 3 runs; its controls were inconclusive.

**How it shows.** An outstation answers each command once, after 7 s. A retry that it refuses is reported as `succeeded`.

**Cause.** By reading, [the fix for endless unknown retries](bug-retries-stay-unknown.md) stops expecting a retry's confirmation too early. There is no attempt and no test yet.
