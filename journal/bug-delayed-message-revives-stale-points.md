# A delayed message makes an ended connection's points read as good

**Found by.** The developer of [drain-revives-stale-points](bug-drain-revives-stale-points.md), as the limit of that fix.

**How it shows.** The network holds a renewal, a claim or an update until its connection to the outstation has ended. After its commit, that connection's points read as
good for up to 4 s, or until the gateway's next update or release.

**Cause.** The points are topical for 4 s from the commit of a message. The message has no time of sending, so the group cannot tell it from a timely one.

**This bug is open,** and no fix was built. Each such message would need an agreed time of sending, and `topical_for_ms` would vary from line to line.

**Test.** `GatewayOutageTest.renewalThatArrivesAfterEndOfConnectionDoesNotMakeOldPointsTopical`, expected to fail.
