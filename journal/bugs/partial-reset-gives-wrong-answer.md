# The reset restored a field, but not the JDK's object that it described

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md).

**How it showed.** A field recorded how a `DecimalFormat` was configured. After a checkpoint 49.987 was stored as 50, and rebuilt members diverged.

**Cause.** The snapshot skipped whole packages of mutable classes, since they hold no cache. It also refilled hash tables with `clear` and `put`, which keeps a
grown capacity and so changes the order of later keys.

**Fix.** Only an allowlist of immutable classes is skipped (`JdkContents`). Every other object is [restored field by field](bulk-writer-forces-reloads.md), or
makes the replica load the application again. Everything is checked before the first write, so an instance is either reset whole or discarded.

**Cost.** That load, for an application with an object outside the allowlists.

**Test.** The cases with a `DecimalFormat` and with a grown `HashSet` in `InstanceReplacementTest.resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt`.
