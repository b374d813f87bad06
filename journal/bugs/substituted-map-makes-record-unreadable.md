# A substituted map was stored under another class name

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md).

**How it showed.** An application serialized a `HashMap`, and read it through a filter that allows that class. Each write was confirmed, and each read was rejected.

**Cause.** The instrumenter created a `LinkedHashMap` instead, and the stream named that class.

**Fix.** The mutable tables are [no longer replaced](upgrade-reorders-stored-keys.md). The substitutes of `Set.of` and `Map.of` are serialized as the JDK's
immutable collections, and below 2 elements the JDK's own are used.

**Cost.** `getClass` of an immutable set or map with 2 or more elements still names the substitute. Under 0.2.0 a library that writes this name also wrote
the elements in an order that differed between replicas.

**Test.** `CallBudgetTest.keepsTheOrderAndSerializedFormOfTheJdksTables`.
