# After a kill, the group stream never shows `not_topical`

**Status.** Reads show the flag after 4 s instead of 20, and the stream states that timeout. It is open that the stream has no update with the
flag while no gateway runs.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** After SIGKILL, reads were good for 20 s, and the point's last update in the group stream stayed good.

**Cause.** Reads derived the flag from the lease of 20 s. Nothing acts when a lease expires.

**Fix.** Points are topical for 4 s after their gateway's last message, and an idle gateway renews every 2 s. The lease itself still lasts 20 s.
`watch` prints `topical_for_ms` with each such message, so a follower can compute what a read would return. A standby or a restarted gateway
publishes the points as `not_topical`, also if it cannot reach the outstation.

**Cost.** An idle gateway sends a message every 2 s instead of every 10: 2,000 a second from 4,000 idle gateways. One that publishes at least that
often sends none. Points read as `not_topical` while a message is delayed by over 2 s. An idle gateway now ends its connection 8 to 10 s into an
outage, not 8 to 18 s.

**Why the rest is open.** The stream has only messages that clients have sent, and a substation that has lost its power or its link sends none.
An entry would need timers in the application interface, which were not built. A line that `watch` makes up would differ between followers.

**Test.** `GatewayLeaseTest.onlyTheGatewaysPointsAreNotTopicalAfterExpiry`, `GridJsonTest`,
`GatewayTakeoverTest.idleGatewayRenewsBeforeItsPointsBecomeNotTopical` and `successorPublishesPointsOfKilledGatewayAsNotTopical`. Expected to fail:
`groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill`.
