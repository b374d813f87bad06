# A serialized `Set.of` of enums differed between replicas

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it showed.** Java serialization wrote the elements of a `Set.of`, or the keys of a `Map.of`, in another order in each JVM if they were enums. The manual calls both safe.

**Cause.** The ordered substitutes are serialized as the JDK's immutable collections, so that stored bytes stay equal. Those write their tables in the order of the hashes.

**Fix.** With an enum or a class in a key, also inside a record or a collection, they are written in the JDK's own form, but in insertion order.

[Other keys](serialized-set-of-objects-differs.md) had the same bug.

**Cost.** It needs a private constructor of `java.util.CollSer`, which JDK 17 and 25 have.

**Test.** The case `serialized enums` in `CallBudgetTest`.

## What is still open

Java serialization reads such a value back as the JDK's table. If its keys are enums, arrays or plain objects, a call that serializes that table again writes other bytes at each replica, as in release 0.2.0.
`CallBudgetTest.keepsTheOrderOfEnumsInADeserializedSet` was expected to fail.

| attempt | result |
| --- | --- |
| Write an unmodifiable `LinkedHashSet` or `LinkedHashMap` | It kept the order through a read, but [an application's input filter refused its own records](enum-set-makes-record-unreadable.md). |
| Replace the table in `resolveObject` of an `ObjectInputStream` subclass, as a standalone prototype on JDK 17 and 25 | The hook gets the finished table and is not called for back references, so the order is lost if a key occurred earlier in the stream. The input filter also checks the replacement's class, and refused it. |

**Outcome.** Fixed by [verified execution](../worker-process.md). The bytes can still differ, but the group then commits one value or rejects the call.
`VerifiedExecutionIT` runs the case "serialized set".
