# The feeder example ignored a fault pulse after a takeover

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** 10 s after a gateway's restart, the fault signal pulsed. The feeder stayed `in_service`, and permitted closing the breaker.

**Cause.** Until its connection has settled, a changed value may be a replay, so its update is `not_topical`. The example required good quality, and no later value shows a pulse.

**Fix.** A fault that is reported as `not_topical` locks the feeder out, in the phase `fault_unconfirmed`. A fault of good quality then isolates it. The manual tells an extension's author of that quality.

**Failed first version.** It ignored `not_topical` in a report, and isolated at once. Another tester found two bugs in that. The breaker was not known to be open until the connection had settled, so
the upstream breaker opened too (`feeder-opens-upstream-breaker-after-takeover`). The outstation's own NT flag also moved equipment (`feeder-trips-on-outstation-not-topical`), since an extension cannot tell the two flags apart.

**A third path.** A third tester's fault began while no gateway ran (`feeder-opens-upstream-breaker-at-interrogated-fault`). Its interrogated value is good at once, but the breaker's report is not, so the
upstream breaker opened. The timer is now set again while the breaker is reported open and only `not_topical`. `upstreamBreakerWaitsWhileTheBreakerIsReportedOpenButNotTopical` failed before.

That wait had no bound, which was [a new bug](feeder-never-opens-upstream-breaker.md).

**Cost.** A replayed report of the open breaker delays the upstream breaker until the connection settles. After a takeover, a reported fault that lasts is isolated only once the connection has settled, and a pulse only locks out. A replayed trip needs another reset.

**Not covered.** A `late_alarm` changes no point, and reaches the consoles but no extension. `onPointUpdate` has no way to say that a value is older than the last one.

**Test.** `FeederExtensionTest.faultPulseCountsBeforeTheGatewaysConnectionHasSettled`, and the four scripts in `fixes-of-clients`.
