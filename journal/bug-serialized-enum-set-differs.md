# A serialized `Set.of` of enums differed between replicas

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it showed.** Java serialization wrote the elements of a `Set.of`, or the keys of a `Map.of`, in another order in each JVM if they were enums. The manual calls both safe.

**Cause.** The ordered substitutes are serialized as the JDK's immutable collections, so that stored bytes stay equal. Those write their tables in the order of the hashes.

**Fix.** With an enum or a class in a key, also inside a record or a collection, they are serialized as an unmodifiable `LinkedHashSet` or `LinkedHashMap`.
A set of two stays the JDK's, which writes it in the order of its arguments.

**Cost.** An input filter must [admit those classes](bug-enum-set-makes-record-unreadable.md). The earlier bytes were not reproducible, and can still be read. A key whose own `hashCode` method uses an enum's breaks the manual's rule, and is not detected.

**Test.** The case `serialized enums` in `CallBudgetTest`.
