# SIGTERM with a silent outstation kept the lease

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The standby took over after 16 s. Now it takes about 1 s. From reading, a stop while the
state loaded kept the lease too, and `close` could wait without limit; the tests reproduced both.

**Cause.** The drain had no deadline, so the stop ended it by an interrupt, which also prevented the release.

**Fix.** The drain ends after 1 s, and loading ends at once. The stop waits for the release, also of a lease
that is being acquired, and each of its waits is bounded.

**Test.** `GatewayTakeoverTest.stopReleasesLeaseWithSilentOutstation`, `stopReleasesLeaseWhileStateLoads` and
`stopDoesNotWaitForThreadThatIgnoresInterrupt`.
