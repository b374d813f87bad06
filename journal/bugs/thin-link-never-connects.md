# Five clients never connected over 64 kbit/s

Found by an independent tester (a model).

**Symptom.** After 120 s none had a link, and the uplink was full throughout.

**Cause.** 70 handshakes shared the link, timed out together, and were repeated within 1 s.

**Fix.** `RedialLimiter` paces the dials that follow a slow failure, for the whole runtime. All 5 are ready within 45 s.
Cost: after an outage that drops packets, reconnecting can take about 1 s longer.

**Tried.** A limit on the handshakes in progress was rejected on paper: hostile replicas that stall theirs would hold
its slots against first dials.

**Test.** `RetryLoadTest.pacesDialsThatTimeOutAndConnectsSoonAfterwards`.
