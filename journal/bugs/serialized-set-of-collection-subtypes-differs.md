# A serialized set of lists or entries with their own hash differs between replicas

**Found by.** An independent tester (a model), in one run on hosts with JDK 17 and 25.

**How it shows.** The keys of a serialized `Set.copyOf` implement `List` or `Map.Entry`, and their `hashCode` uses an enum field. The group raised `diverged`.

**Cause, by reading.** `KeyHashes.listComponents` searches only the elements of such a key.

**Fix and test.** Neither exists, for lack of time.

**Outcome.** Fixed by [verified execution](../worker-process.md). The bytes can still differ, but the group then commits one value or rejects the call,
as in the case "serialized set" of `VerifiedExecutionIT`.
