# Valid uses of a ConcurrentHashMap were rejected

**Found by.** An independent tester (a model), as a regression against 0.2.0.

**How it showed.** A removal during a stream of the keys threw `IllegalStateException`, and `reduceValues(Long.MAX_VALUE, ...)` was rejected as a use of threads.

**Cause.** The substituted map's spliterator had a fixed size. The instrumenter forbade the bulk methods whatever their threshold.

**Fix.** The map is [no longer replaced](upgrade-reorders-stored-keys.md). Each bulk method gets the threshold `Long.MAX_VALUE`, so it runs on the calling thread.

**Cost.** None.

**Test.** The case `bulk operation` in `CallBudgetTest`.
