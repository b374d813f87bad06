# A standby whose own probe ended the lease missed the takeover

**Found by.** A developer (a model), in a rerun of the case of [late-takeover-with-one-connection](late-takeover-with-one-connection.md).

**How it showed.** The standby's reconnection delay doubled to 4 s instead of staying at 0.5 s, and a command expired. In a test, the
predecessor's points also stayed good in the group stream.

**Cause.** The standby took the id of the last probed lease as the sign that it had stood by. A probe that ends a lease returns 0.

**Fix.** A separate flag records that. It costs nothing.

**Test.** `GatewayTakeoverTest.standbyWhoseProbeEndsLeasePublishesPointsAsNotTopical`.
