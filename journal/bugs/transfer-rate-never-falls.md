# A host's measured transfer rate never fell

**Found by.** Reading, when the measurement was added.

**How it showed.** The best measurement since the host's start counted. After a disk had used its burst credit, or a device had degraded, admission went on
starting more rebuilds than could meet their deadline, and `transfer_too_slow` stayed off.

**Fix.** After one of its rebuilds has been overdue, a host repeats its probes, at most every 10 minutes. The best of the last 3 probes and
the traffic since counts. Probing all the time was rejected, since each probe saturates the disk and the link for 0.3 s.

**Cost.** A hostile replica that is overdue, and competes with 3 probes in a row, can lower the rate. One transfer is admitted at any rate.

**What remains.** The rate falls only after rebuilds have been late. A probe cannot see a burst credit that it does not use up.

**Test.** `CapacityTest.rateFallsAfterThreeLowerProbesUnlessTrafficContradictsThem`. The trigger has no test, and was not run on a degraded device.
