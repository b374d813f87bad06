# After an outage, an ended connection's points read as good again

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The uplink was cut for 30 s, the gateway closed its connection, and a breaker opened. When the uplink returned, the breaker read as closed with good
quality, for over 4 s with 240 pending alarms at 64 kbit/s.

**Cause.** The gateway commits its remaining updates before it releases the lease, and each of them made all points of the lease topical. So did the retry of a claim.

**Fix.** Those updates have `GatewayOrigin.isDisconnected`. They extend the lease's exclusion, make its points not topical, and have no `topical_for_ms`. A claim is
not sent again after its connection has ended.

**Limit.** A message that was sent before the end and is delayed in the network still counts from its commit:
[delayed-message-revives-stale-points](delayed-message-revives-stale-points.md).

**Cost.** One bit in the origin's kind.

**Test.** `GatewayOutageTest.drainedReportsDoNotMakeOldPointsTopical` and `claimIsNotRepeatedAfterItsConnectionHasEnded`; `GridJsonTest`.
