# A full stream dropped its newest events, and outgrew its capacity

**Found by.** A reviewer (a model) suspected it from the source, and an independent tester (a model) reproduced it on a cell.

**How it showed.** After bursts of 14 successive senders, a subscriber 3 MiB behind got a gap while 50 MiB of older events stayed. With many small pages, the stream exceeded `stream_mib`.

**Cause.** Each sender kept the share that it had when the eviction passed. Those shares add up to more than the capacity, so the eviction reached the stream's end
before its second pass. That pass then advanced more slowly than the stream grew.

**Fix.** The eviction restarts whenever the number of shares has grown by about a quarter, so the spared events stay within five eighths of the capacity. It goes on
beyond its budget while the stream would grow past its capacity.

**Cost.** One more pass over the pages' summaries for each restart.

**Test.** `StreamsTest.keepsTheNewestEventsWhileNewSendersShrinkTheShares` and `staysWithinItsCapacityWhileItPassesOverManySmallPages`.
