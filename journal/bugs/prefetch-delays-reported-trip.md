# At 64 kbit/s, the reads before an interrogation delay reported trips

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 4,000 alarm addresses and 20 measurement frames a second, trips after a reconnection were raised up to 18 s late, instead of 3 s. None was lost.

**Cause.** Each frame waits for all queued reads, and a page takes the link for half a second. About one window of frames passes for each page, so a backlog grows at the outstation.

**This bug is open.** Two rules were built, and each was run once on the tester's case:

| rule | longest delay of a trip | first interrogation |
| --- | --- | --- |
| none | 16.8 s | after 34.5 s |
| no page while the window is full, for up to 2 s | 12.9 s | not measured |
| the same for up to 5 s, and a frame waits only for its own points | 8.0 s | none within 120 s |

The measurements alone nearly fill the link, so the pages delay either the reports or the interrogation. The latter raises the trips that happened between two
connections, as in [measurements-starve-interrogation](measurements-starve-interrogation.md), so neither rule was kept. A priority for an alarm's read cannot
remove the backlog, which is in the outstation's queue.

**Test.** `TelemetryPublisherTest.reportOfLoadedPointDoesNotWaitForPrefetchedPage`, expected to fail.

**Outcome in 0.4.0.** Fixed. The gateway reads no stored value for telemetry. See [the gateway as a pipe](../gateway-pipe.md).
