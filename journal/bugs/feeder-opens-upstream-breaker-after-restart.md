# The feeder example opened the upstream breaker after a restart

**Found by.** An independent tester (a model), on 7 hosts with a scripted outstation. The example of 0.4.0 has it too.

**How it showed.** All hosts, or the active gateway, were killed just after the breaker's command. The breaker opened in 0.3 s, and the extension still cut off the whole busbar.

**Cause.** At the timeout the group had only the position from before the command, as `not_topical`. The example took that for a breaker that had failed.

**Fix.** If the fault signal is not topical either, the group has lost the gateway. The timer is then set again, and the next gateway's interrogation decides.
[The bound](feeder-never-opens-upstream-breaker.md) counts the timer's calls, since an outage of the cell would use up a deadline.

**Failed first version.** On the real cell the upstream breaker still opened. The breaker's report came before the next heartbeat, so it was not topical in its call, and became good without another one.
The timer now continues the isolation in that case, and `isolationContinuesIfThePositionBecomesTopicalWithoutAnUpdate` tests it.

**Cost.** If the outstation itself marks both points NT, the upstream breaker opens after 60 s, not 5 s. [Some takeovers](feeder-opens-upstream-breaker-at-takeover.md) needed another fix.

**Test.** In `FeederExtensionTest`: `upstreamBreakerWaitsForTheNextGatewaysPosition` and `upstreamBreakerOpensIfTheNextGatewayFindsTheBreakerClosed`. Both failed before.
The script of this name is in `reproductions/clients`.
