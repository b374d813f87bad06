# Ordinary measurements postponed a reconnection's interrogation by a minute

**Fixed.** Found by an independent tester (a model). No release had it: it came with [the prefetch of alarm points](reconnection-exceeds-t1.md).

**How it showed.** With 600 alarm addresses, a 60 ms round trip to the cell and 1,500 measurements that report in turn at 25 frames/s,
the interrogation and the alarm of a trip between the two connections came after 61.5 s instead of about 1 s.

**Cause.** `TelemetryPublisher.prefetchReadings` added a page only while no read was queued. Each point's first report on a connection queues one,
so the queue was never empty until every measurement had reported.

**Fix.** The next page is added once the previous page is loaded, whatever else is queued. The tester's case was not run again on a cell.

**Cost.** Pages now share the link with the reads of reported points. A reported change still waits for one page at most.

**Test.** `TelemetryPublisherTest.prefetchAdvancesWhileNewMeasurementsAreReported`.
