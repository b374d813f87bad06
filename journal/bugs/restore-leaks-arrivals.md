# After a restore, a member recorded no latencies

**Found by.** An independent tester (a model), by reading. The test below shows it for the list alone; no cell has.

**Cause.** A restore drops queued requests without a reply. A reply removed only a matching head from the member's list of arrivals, so the list then grew until the rebuild.

**Fix.** Replies keep the log's order, so `RequestArrivals` also removes the entries before the answered one.

**Cost.** One hash table's entry for each ordered request, in place of a queue's.

**Test.** `RequestArrivalsTest`.
