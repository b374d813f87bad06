# After a kill, the group stream never shows `not_topical`

**Status.** Fixed. Reads show the flag after 4 s, and the stream states that timeout. A [timer](../timers.md) publishes the flag and the alarm when the lease
expires, after 20 s.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** After SIGKILL, reads were good for 20 s, and the point's last update in the group stream stayed good.

**Cause.** Reads derived the flag from the lease of 20 s. Nothing acts when a lease expires.

**Fix.** Points are topical for 4 s after their gateway's last message, and an idle gateway renews every 2 s. The lease itself still lasts 20 s.
`watch` prints `topical_for_ms` with each such message, so a follower can compute what a read would return. A standby or a restarted gateway
publishes the points as `not_topical`, also if it cannot reach the outstation.

**Cost.** An idle gateway sends a message every 2 s instead of every 10: 2,000 a second from 4,000 idle gateways. One that publishes at least that
often sends none. Points read as `not_topical` while a message is delayed by over 2 s. An idle gateway now ends its connection 8 to 10 s into an
outage, not 8 to 18 s. Idle traffic, in IP bytes of both directions over 30 s, with a round trip of 50 ms:

| kbit/s | 0.2.0 | with the fix |
| --- | --- | --- |
| the only gateway | 5.0 | 15.0 |
| an active gateway, and its standby | 7.1 and 6.6 | 16.8 and 5.7 |

The manual's figure of under 4 kbit/s is that of a client that sends nothing, and a gateway of 0.2.0 exceeded it too. The traffic of 0.2.0 and the timeout of 4 s
exclude each other. The group can tell an idle gateway from a killed one only by a message in each 4 s. One request takes 1.7 to 3.1 KB, so even without a margin that is
3.4 to 6.2 kbit/s, beside the 3.3 of an idle client with a subscription.

**Tried and failed.** A prototype let the application append updates to the group stream in a substation's name, and called it before every operation of any client,
reads included. Each call examined 8 leases and published up to 64 points of one as `not_topical`, or as good again after a late renewal. On a `gridcast dev` cell:

| after SIGKILL | the group stream |
| --- | --- |
| one point, which a console reads every 0.2 s, as in the report | `not_topical` |
| 1,000 points, and a follower that makes no read | all 1,000 good after 40 s |
| the same, with one `gridcast read` | 872 good |

A group whose only gateway is dead executes no operation, and a follower's subscription adds none. The stream is a function of the log, which is then the same 1 s
after the kill, when the points must be good, and 40 s after it. So no change of the application or of its interface fixes this case. It takes log entries that the passing
of time alone causes. The prototype would help in a busy group, but was dropped: it adds a call of the application and a scan to every operation, and puts updates in the
stream that their named sender never sent.

**Test.** `GatewayLeaseTest.onlyTheGatewaysPointsAreNotTopicalAfterExpiry`, `GridJsonTest`,
`GatewayTakeoverTest.idleGatewayRenewsBeforeItsPointsBecomeNotTopical` and `successorPublishesPointsOfKilledGatewayAsNotTopical`, and
`groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill`.
