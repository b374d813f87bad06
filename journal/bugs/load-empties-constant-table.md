# Loading an application emptied its constant table

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md).

**How it showed.** A field held the `entrySet()` of an `EnumMap` of limits. From the first call the map was empty at all replicas, and a value above its limit was stored.
Guava's `EnumHashBiMap` keeps such a view by itself.

**Cause.** The view creates new entries in each iteration, so the snapshot found it changed. It called `clear`, which emptied the map, and ignored the failure of
`addAll`. The loader ran this restore on each new instance.

**Fix.** The snapshot calls no method of any object. It [reads and writes fields](bulk-writer-forces-reloads.md), so a view is only a reference to its
collection. A new instance is only read.

**Cost.** See [partial-reset-gives-wrong-answer](partial-reset-gives-wrong-answer.md).

**Test.** `InstanceReplacementTest.keepsAConstantTableWhoseViewIsInAField`.
