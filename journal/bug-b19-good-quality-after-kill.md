# After a kill, the group stream never shows `not_topical`

**Status.** Open while no other gateway runs, and for the 20 s of the lease.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** After SIGKILL, reads were good for 20 s, and the point's last update in the group stream
stayed good.

**Cause.** Reads derive the flag from the lease. Nothing acts when a lease expires.

**Fix.** A standby or a restarted gateway ends the expired lease and publishes its points as `not_topical`,
also if it cannot reach the outstation.

**Tried and failed.** On paper: the group stream has only clients' messages, an application runs only for a
message, and a query cannot write. So the rest needs timers in the application interface. Reads within 5 s
need a renewal every 2 s, which is 2,000 messages a second from 4,000 idle gateways.

**Test.** `GatewayTakeoverTest.successorPublishesPointsOfKilledGatewayAsNotTopical`. Expected to fail:
`groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill`.
