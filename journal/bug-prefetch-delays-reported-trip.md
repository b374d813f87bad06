# At 64 kbit/s, the reads before an interrogation delay reported trips

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 4,000 alarm addresses and 20 measurement frames a second, trips after a reconnection were raised up to 18 s late, instead of 3 s. None was lost.

**Cause.** Each frame waits for all queued reads, and a page takes the link for half a second. About one window of frames passes for each page, so a backlog grows at the outstation.

**This bug is open,** and no fix was built. The tester suggests that a frame wait only for its own points, and that no page be read while the window is full. The second
postpones the interrogation, as in [measurements-starve-interrogation](bug-measurements-starve-interrogation.md).

**Test.** `TelemetryPublisherTest.reportOfLoadedPointDoesNotWaitForPrefetchedPage`, expected to fail.
