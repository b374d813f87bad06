# The feeder example opened the upstream breaker after the fault had ended

**Found by.** An independent tester (a model), on a real cell, who tried [the last fix](feeder-opens-upstream-breaker-at-takeover.md). That fix caused it, and it was in no release.

**How it showed.** While no gateway ran, the breaker opened, the fault ended, and the breaker was closed on site. The next gateway delivered these events, and the extension opened the upstream breaker. In one run of five it opened the restored breaker.

**Cause.** The timer has no bound, and `hasBreakerFailed` read only the present position. A returning gateway also restarted the count of timeouts, and with it the second command for the breaker.

**Fix.** The extension records a report of the open breaker since the last report of the fault, also one that is not topical. If the breaker is then closed and the fault signal is off, the breaker has not failed.
Once the signal is topical, the timer ends in `fault_unconfirmed`: the lockout holds, and the next fault starts a new isolation. The second command for the breaker is sent only in `opening_breaker`.

**Rejected on paper.** Ending the repetition whenever the fault signal is off leaves a stuck breaker without backup after a fault pulse.

**Cost.** One more stored value for each feeder that has had a fault.

**By design.** If the outstation buffers no events, the next gateway shows only a closed breaker after a fault pulse. That is also what a stuck breaker shows, so the upstream breaker opens.

**Test.** In `FeederExtensionTest`, these failed before: `breakerThatIsClosedAgainAfterTheFaultHasNotFailed` and `lateGatewayGetsNoCommandForTheBreaker`.
The script of this name is in `reproductions/clients`. `feeder-scenarios` there has both bugs' scenarios, and the tester's others.
