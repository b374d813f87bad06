# A serialized set of lists or entries with their own hash differs between replicas (open)

**Found by.** An independent tester (a model), in one run on hosts with JDK 17 and 25.

**How it shows.** The keys of a serialized `Set.copyOf` implement `List` or `Map.Entry`, and their `hashCode` uses an enum field. The group raised `diverged`.

**Cause, by reading.** `KeyHashes.listComponents` searches only the elements of such a key.

**Fix and test.** Neither exists, for lack of time.
