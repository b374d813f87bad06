# A `Set.of` of two enums was serialized under other class names

**Found by.** An independent tester (a model), as a regression of [the fix for differing bytes](bug-serialized-enum-set-differs.md). No release had it.

**How it showed.** The write of such a record was confirmed, and the application's own input filter refused each read.

**Cause.** Every set with an enum was written as a `LinkedHashSet`, though the JDK writes a set of two in the same order in every JVM.

**Fix.** A set of two is written as in release 0.2.0.

**Cost.** A larger set, or a map, with such keys still needs a filter that admits `Collections$Unmodifiable*`, `LinkedHashSet`, `LinkedHashMap` and their superclasses. Under 0.2.0 its bytes
differed between replicas. The JDK's own form in insertion order would pass the old filter, but is read back as a table of identity hashes. A call that
reads such a record and writes it again would then split the replicas.

**Test.** The case `serialized enum pair` in `CallBudgetTest`.
