# A `Set.of` of enums was serialized under other class names

**Found by.** An independent tester (a model), as a regression of [the fix for differing bytes](serialized-enum-set-differs.md). No release had it.

**How it showed.** The write of such a record was confirmed, and the application's own input filter refused each read.

**Cause.** To keep their order, sets and maps with an enum in a key were written as a `LinkedHashSet` or `LinkedHashMap`.

**Fix.** They are written as `java.util.CollSer` again, as in release 0.2.0, but in insertion order.

**Cost.** The order no longer [survives a read](serialized-enum-set-differs.md#what-is-still-open).

**Test.** The cases `serialized enum pair` and `serialized enums` in `CallBudgetTest`.
