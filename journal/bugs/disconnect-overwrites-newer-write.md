# A disconnect overwrote another publisher's newer value

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An operator substituted 230 for the gateway's 12.5. After a disconnect, the point read
12.5, `not_topical`.

**Cause.** The gateway published its own last values again, with the flag, whoever had written the row since.

**Fix.** An invalidation carries the stored value, and the group applies it only while the row still has that
value from an ended lease.

**Test.** `GatewayTakeoverTest.invalidationKeepsNewerWriteOfOtherPublisher`;
`GatewayLeaseTest.invalidatesOnlyUnchangedPointOfEndedLease`.
