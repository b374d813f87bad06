# A serialized `Set.of` of plain objects or arrays differed between replicas

**Found by.** An independent tester (a model) suspected it from the source. A cell of 7 hosts on JDK 17 and 25 reproduced it.

**How it showed.** An update that stored such a set timed out, since no 3 replies matched, and the group raised `diverged`.

**Cause.** The JDK writes an immutable set or map in the order of its hashes. [The fix for enums](serialized-enum-set-differs.md) recognized only enums and classes,
in records and collections. It missed arrays, lambdas, plain objects, maps, an own `hashCode` that uses an enum field, and `Locale`, whose hash differs between JDK 17 and 25.

**Fix.** The JDK's order is kept only if each key consists of known values, such as strings, numbers and times: directly, in lists, sets and maps, or in the fields of a class
with its own `hashCode`. Any other set or map is written in insertion order.

**Cost.** The order in the bytes also changes from release 0.2.0 for some keys with a stable hash, such as one that hashes the content of an array. Stored values are read as before.
A `hashCode` method that uses an identity hash from elsewhere than its object's serialized fields breaks the manual's rule, and is not detected.

**Test.** `CallBudgetTest.serializesKeysWithJvmDependentHashesInInsertionOrder`. `keepsTheOrderAndSerializedFormOfTheJdksTables` checks that known values keep their bytes.
