# After a cut of 13 s, a late replay left an old position as good

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The active gateway lost both links and reset its connection. The outstation missed the reset, and later
replayed `on` to the standby, behind the newer `off`. No interrogation followed.

**Cause.** A release said that the outstation had seen the connection end, unless a timeout had ended it. The gateway's own reset
can be lost too.

**Fix.** That is said only if the outstation closed the connection, or confirmed a test frame that was sent during the stop.

**Cost.** One test frame at a stop. After the gateway's own reset, changes in the next connection's first 40 s cause up to 5
interrogations.

**Test.** `GatewayReplayTest.interrogatesAfterLateReplayOfConnectionThatGatewayHasReset`.
