# A TCP reset counted as a clean close

**Found by.** An independent tester (a model), by reading. The test below reproduced it.

**How it showed.** After a reset that only the gateway saw, the next connection settled in 5 heartbeats. The
replay came later, and its alarm had no label.

**Cause.** `OutstationConnection` took each reset for the outstation's.

**Fix.** Only the outstation's FIN makes an end clean.

**Cost.** After a reset, a connection settles in 40 heartbeats instead of 5.

**Test.** `RecoveryScenarioTest.resetThatOutstationDidNotSeeIsNotClean`. `SummerTimeScenarioTest` needs a
clean reconnection, and now gets it from a FIN.
