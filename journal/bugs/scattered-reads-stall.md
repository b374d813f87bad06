# Scattered reads were priced like adjacent ones

**Found by.** An independent tester (a model).

**How it showed.** 4 calls of 30,000 scattered reads, each within its limit, stopped the group for 6 to 11 s.

**Cause.** A read cost 1 µs, but beyond the node cache each one loads and verifies a leaf of 32 KiB.

**Fix.** A seek costs 20 µs once the rows exceed 4 MiB. Leaves differ between members, so a seek is defined on keys: one that differs before its last byte from
those of the call's 8 latest seeks. The first 8 are free, which covers every message of the grid application.

**Cost.** A call on a large state can make about 2,300 scattered accesses instead of 40,000.

**Test.** `StateAccessTest.pricesScatteredReadsOfALargeStateAsLoadsOfLeaves`.

Pricing every read as a seek would also have rejected 30,000 adjacent reads, which take little time.
