# Points stayed good, and no gateway connected, for 30 s after a disconnect

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 5,000 points at 64 kbit/s, a point read as good 31 s after the connection had ended,
and the next began after 32 s. Now it begins after 0.2 s.

**Cause.** The gateway published each point as `not_topical` before it released the lease, and each of those
updates extended the lease.

**Fix.** It releases first. `PointInvalidator` then lists the points of ended leases, 64 at a time, and flags
them without a lease. The group refuses that for a point that was published again. The scan yields to a
connection's updates.

**Cost.** A point that the next connection reports first has no `not_topical` update in the group stream.

**Test.** `GatewayTakeoverTest.releasesLeaseBeforeInvalidatingPoints`.
