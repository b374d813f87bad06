# After a kill, the group stream never shows `not_topical`

**Status.** Reads show the flag after 4 s instead of 20, and the stream states that timeout. It is open that the stream has no update with the
flag while no gateway runs.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** After SIGKILL, reads were good for 20 s, and the point's last update in the group stream stayed good.

**Cause.** Reads derived the flag from the lease of 20 s. Nothing acts when a lease expires.

**Fix.** Points are topical for 4 s after their gateway's last message, and an idle gateway renews every 2 s. The lease itself still lasts 20 s.
`watch` prints `topical_for_ms` with each such message, so a follower can compute what a read would return. A standby or a restarted gateway
publishes the points as `not_topical`, also if it cannot reach the outstation.

**Cost.** An idle gateway sends a message every 2 s instead of every 10: 2,000 a second from 4,000 idle gateways, and about 15 kbit/s each instead of 5 to 8. One that publishes at least that
often sends none. Points read as `not_topical` while a message is delayed by over 2 s. An idle gateway now ends its connection 8 to 10 s into an
outage, not 8 to 18 s.

**Why the rest is open.** The missing entry is an update of the substation, since a point's update names no other owner than its sender. The group stream
holds the updates that clients have sent, each under its authenticated sender, the multicasts and the views; `OperationRunner` appends nothing else. After
the kill no process has the substation's key, so that entry would come from no call of its sender, which the stream's contract forbids. Without a timer,
each trigger fails as well:

| trigger | why it cannot work |
| --- | --- |
| the next applied update | a group whose only gateway is dead may apply none. A `Transaction` can also write only to outboxes and to the roles' streams |
| a console's read | a query cannot write, and a follower need not read |
| a console's update | its sender is the console, so followers would file the point under the console. An entry for the whole lease tells no more than `topical_for_ms` |
| a line that `watch` makes up | it has no position in the stream, differs between followers, and reaches no Java follower |

None of these was built.

**Test.** `GatewayLeaseTest.onlyTheGatewaysPointsAreNotTopicalAfterExpiry`, `GridJsonTest`,
`GatewayTakeoverTest.idleGatewayRenewsBeforeItsPointsBecomeNotTopical` and `successorPublishesPointsOfKilledGatewayAsNotTopical`. Expected to fail:
`groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill`.
