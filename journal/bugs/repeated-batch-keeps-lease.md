# A gateway whose replies were lost kept the lease

**Found by.** An independent tester (a model), by reading. The test below reproduced it.

**How it showed.** Its connection had ended, but the standby never took over.

**Cause.** Each repeated batch extended the lease, and a backlog kept the `End` record out of every batch.

**Fix.** If a batch of an ended log times out ahead of a backlog, the gateway submits no more until a query is
answered.

**Tried.** On paper, the group could ignore repeats. But gateways of 0.4.0 take each receipt for an extension,
and would outlast their lease.

**Cost.** One round trip after such an outage.

**Test.** `RecoveryScenarioTest.endedConnectionWithoutRepliesKeepsNoLease`.
