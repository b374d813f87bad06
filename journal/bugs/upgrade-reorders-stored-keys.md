# The upgrade changed the order of hash tables under stored data

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md).

**How it showed.** An application of 0.2.0 derived a key from a `HashSet` of integers. After the upgrade `permit[1, 2, 3]` became `permit[3, 1, 2]`, and a permit was granted twice.

**Cause.** The instrumenter replaced `HashMap`, `HashSet`, `ConcurrentHashMap` and the collectors with tables in insertion order. The JDK's order for value hashes is
equal in every JVM, and the manual of 0.2.0 allowed its use. A rollout of the same jar had this effect already before `upgrade` applied the substitutions.

**Fix.** These substitutions are removed, with that of `IdentityHashMap`. The substitute of `WeakHashMap` is a subclass with the JDK's order. Only the immutable
sets and maps, whose order each JVM randomizes, keep the insertion order.

In a further find, `concurrent-collector-diverges`,
the manual called enum keys safe in all collectors, but `groupingByConcurrent` was not replaced. The manual again has the rule of 0.2.0 for such keys,
so that application still diverges.

**Cost.** Iterating over a table with identity-hashed keys differs between replicas, as in 0.2.0. That is part of the
[open bug](step-count-loses-confirmed-writes.md#what-is-still-open).

**Test.** `CallBudgetTest.keepsTheOrderAndSerializedFormOfTheJdksTables` compares the instrumented jar with the original.
