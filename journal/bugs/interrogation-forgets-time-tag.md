# The second of two outdated reports overwrote a position with good quality

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** Two outdated reports of a breaker arrived 0.1 s apart. The second was stored as good, and stayed so until the
periodic interrogation.

**Cause.** The interrogation that the first one caused forgot the point's last time tag, in case the clock had been set back.

**Fix.** The time tag is kept. The detection of a clock step already covers that case.

**Cost.** After a clock is set back and stops, each report causes an interrogation until the connection ends.

**Test.** `GatewayReplayTest.interrogationDoesNotMakeSecondOutdatedReportTopical`.
