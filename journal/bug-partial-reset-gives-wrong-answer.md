# The reset restored a field, but not the JDK's object that it described

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](bug-step-count-loses-confirmed-writes.md).

**How it showed.** A field recorded how a `DecimalFormat` was configured. After a checkpoint 49.987 was stored as 50, and rebuilt members diverged.

**Cause.** The snapshot skipped whole packages of mutable classes, since they hold no cache. It also refilled hash tables with `clear` and `put`, which keeps a
grown capacity and so changes the order of later keys.

**Fix.** Only an allowlist of immutable classes is skipped (`JdkContents`). A collection must have its initial elements, order and capacity. Everything is checked
before the first write, so an instance is either reset whole or discarded.

**Cost.** An application that changes a collection in a field, or has a library such as Jackson, Guava or Bouncy Castle, is loaded again after each checkpoint
that follows a call. The grid application is reset in place.

**Test.** The cases with a `DecimalFormat` and with a grown `HashSet` in `InstanceReplacementTest.resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt`.
