# The feeder example ignored a fault pulse after a takeover

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** 10 s after a gateway's restart, the fault signal pulsed. The feeder stayed `in_service`, and permitted closing the breaker.

**Cause.** Until its connection has settled, a changed value may be a replay, so its update is `not_topical`. The example required good quality, and no later value shows a pulse.

**Fix.** It ignores `not_topical` in a report. The manual now tells an extension's author of that.

**Cost.** A replayed trip that an operator has already reset isolates the feeder again. Requiring no `possible_repeat` would avoid that, but miss every pulse without a time tag.
Until the connection settles, the breaker is not known to be open either, so the example opens the upstream breaker too.

**Not covered.** A `late_alarm` changes no point, and reaches the consoles but no extension. `onPointUpdate` has no way to say that a value is older than the last one.

**Test.** `FeederExtensionTest.faultPulseCountsBeforeTheGatewaysConnectionHasSettled`, and the script in `fixes-of-clients`.
