# A delayed message makes an ended connection's points read as good

**Found by.** The developer of [drain-revives-stale-points](drain-revives-stale-points.md), as the limit of that fix.

**How it shows.** The network holds a renewal, a claim or an update until its connection to the outstation has ended. After its commit, that connection's points read as
good for up to 4 s, or until the gateway's next update or release.

**Cause.** The points are topical for 4 s from the commit of a message. The message has no time of sending, so the group cannot tell it from a timely one.

**This bug is open.** A fix needs an agreed time of sending in each such message, and `topical_for_ms` would vary from line to line.

**Tried and failed.** Each message that extends the lease got an expiry of 2 s instead of 8 s, and an expired one was sent again with the connection's present state.
On a `gridcast dev` cell, the uplink (round trip 0.3 s) was cut for 6.5 s. During the cut the outstation reported a value and closed its connection.

| age of the update at the end of the cut | the old point reads as good for | with the expiry of 2 s |
| --- | --- | --- |
| 5 s | 0.3 s | never |
| 1 s | 0.6 s | 0.3 s |

So an expiry only narrows the trigger: a message of any age can outlive its connection. It would also refuse every update and renewal on a link whose delay exceeds 2 s.
It was not kept.

**Test.** `GatewayOutageTest.renewalThatArrivesAfterEndOfConnectionDoesNotMakeOldPointsTopical`, expected to fail.

**Outcome in 0.4.0.** Fixed. A heartbeat has the time of its test frame, so the 4 s count from the last contact with the outstation. See [the gateway as a pipe](../gateway-pipe.md).
