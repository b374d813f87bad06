# SIGTERM on a slow link kept the lease

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 1,000 points at 64 kbit/s, the standby took over after 22 s. Now it takes 0.3 s.

**Cause.** The stop interrupted the invalidation, which preceded the release.

**Fix.** That of [stale-good-points-on-slow-link](stale-good-points-on-slow-link.md). The next gateway
finishes the invalidation.

**Test.** `GatewayTakeoverTest.releasesLeaseBeforeInvalidatingPoints`.
