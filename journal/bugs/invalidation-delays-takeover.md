# The invalidation of old points delayed a takeover on a shared link

**Found by.** A developer (a model), in the logs of a run with two gateways and 6,000 points on one link of 64 kbit/s.

**How it showed.** The outstation closed the active gateway's connection. The standby connected after 4.5 to 7.1 s in three takeovers, not at once. In an earlier run its first
connection ended with a timeout of 8 s, and the takeover took 19 s.

**Cause.** `PointInvalidator` yielded only to its own process's connection. The replaced gateway scanned at full speed, and the successor began its scan just
before it counted as busy.

**Fix.** The scan also yields after the release of a lease that a standby has probed, during the standby, and for 1 s after it. The three takeovers now take 0.7 to 0.9 s.

**Cost.** After a takeover, the group stream gets the `not_topical` updates mainly from the successor, which yields to its first interrogation. Reads are not affected.

**Limit.** A gateway that is being stopped still scans for up to 1.5 s, since its successor may not exist.

**Test.** `GatewayTakeoverTest.replacedGatewayLeavesInvalidationToSuccessor`.
