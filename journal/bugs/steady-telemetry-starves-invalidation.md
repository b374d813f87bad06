# Under steady telemetry, the group stream never showed a stale point as `not_topical`

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** After a takeover with 40 measurements a second, a point that was not reported again stayed good in the stream
for over 90 s.

**Cause.** The invalidation yielded without a limit while any update was in flight.

**Fix.** It yields only while updates wait for the window, and for at most 10 s for each page.

**Test.** `GatewayTakeoverTest.updateInFlightDoesNotStarveInvalidation`.
