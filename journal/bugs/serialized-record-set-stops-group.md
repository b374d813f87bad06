# Serializing a set of records with shared references stopped a group

**Found by.** An independent tester (a model) of [the fix for serialized sets](serialized-enum-set-differs.md). No release had it.

**How it showed.** A call that serialized a `Set.of` of 2 records, which reached 80 others, never returned. The group raised `application_failed`.

**Cause.** The search for identity hashes visited a shared object once for each path to it, and was not charged.

**Fix.** `KeyHashes` searches without recursion, and stops after 1,000 objects for each key. The set is then written in insertion order.

**Tried and failed.** A recursive search with a set of visited objects. A chain of 500,000 records overflowed its stack, which ends the replica.

**Cost.** A set with such a key has another order of elements in its bytes than in release 0.2.0. Both forms are read alike.

**Test.** `CallBudgetTest.serializesASetWhoseKeysReachOtherObjects`. Its shared, cyclic and deep cases fail with the first search, and the last two with the second.
