# A serialized set of multisets differed between replicas

**Found by.** An independent tester (a model) of [the fix for sets of objects](serialized-set-of-objects-differs.md).

**How it showed.** An update stored a serialized `Set.copyOf` of Guava's `EnumMultiset`s, on hosts with JDK 17 and 25. The group raised `diverged`.

**Cause.** The search for identity hashes skipped transient fields, where such a class keeps its elements, and so took its hash for stable. It also skipped the fields of a JDK superclass.

**Fix.** A key with a transient reference, or with a JDK superclass other than `Object`, `Record` or `Number`, selects the insertion order.

**Cost.** The bytes of such a set differ from those of release 0.2.0. Both forms are read alike.

**Test.** The cases `transient enums` and `inherited enums` in `CallBudgetTest`.
