# One append could examine most pages of a shared stream

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it showed.** A quiet sender's events were spared in 15,000 small pages, and a third sender restarted the eviction. One later append then read 11,588 pages
on the applying thread. The number grows with `stream_mib`.

**Cause.** An append examines at most 64 small pages, so the stream reached its capacity before the pass had found an event to drop. At the capacity, the pass
[continues without a budget](stream-drops-newest-events.md).

**Fix.** In the last sixteenth of the capacity, an append examines 16 times as much: 1 MiB, or 1,024 small pages. That sixteenth then covers 4,096 pages for each
MiB of capacity. Only a stream with more pages than that, or further restarts within that sixteenth, still reaches the capacity.

**Cost.** Up to 1 MiB of reads for each 16 KiB appended, while a stream is that full.

**Test.** `StreamsTest.spreadsAPassOverManySmallPagesAcrossAppends`.
