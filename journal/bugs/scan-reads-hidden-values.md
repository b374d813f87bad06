# A scan read the large values that a memtable hid

**Found by.** An independent tester (a model), from reading. Reproduced in a unit test: a scan that returned one large value read 200.

**Cause.** `Snapshot.MergingIterator` read and hashed each value before the scan compared its key with the memtables. A call pays only for the rows that it gets, so an application that deleted
or shortened thousands of large values, and scanned them before the next checkpoint, stalled the ordering thread outside its prices.

**Fix.** An entry reads a large value when that is first taken.

**Cost.** None.

**Test.** `LocalStoreTest.scanReadsNoLargeValueThatAMemtableHides`, which failed before.
