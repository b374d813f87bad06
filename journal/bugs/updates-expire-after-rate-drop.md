# After the link fell back to 64 kbit/s, updates timed out

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The next interrogation's updates timed out after 8 s, and the connection was reset.

**Cause.** There were two. The gateway kept the window of the fast link, and submitted 1,524 updates at once.
And the client keeps its best rate for 5 to 10 minutes, so it sent, and resent, 7 copies of each request.

**Fix.** A window that is unused for 1 s falls back to 16. Its target is 1 s above the lowest latency. The
client forgets its rate after two requests in a row that took over 1 s.

**Cost.** After an idle second, a burst of over 16 updates takes one more round trip. The first interrogation
after such a drop took 23 s for 2,000 points, so an outstation with t1 = 15 s may reconnect once.

**Tried and failed.** Falling back to the old minimum of 128, alone: its rounds took 4.5 s and 7.3 s, and the
third timed out.

**Test.** `GatewayRefusalTest.windowOfFastLinkDoesNotOutliveIdlePeriod`;
`LinkEstimateTest.sustainedLatencyReplacesRateOfFasterLink`.
