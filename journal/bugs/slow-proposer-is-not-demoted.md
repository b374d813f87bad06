# A proposer that stays just within the hedge delay is not demoted

**Open.** It costs about 1.3 ms at the median, and only for requests that get no direct vote: a busy group's telemetry, and large messages.

**Cause.** A member hedges after a delay, and skips only a peer whose pings lag. A hostile first proposer answers pings at once, and lowers its delay whenever it sees a hedge.

**Why the test passed.** It measured one second, 17 s into the attack, which happened to fall into such a backoff. At `165f9e50` the medians of seconds 5 to 21 were 2.5 to 3.1 ms with
4 seeds, mostly 2.9 or 3.0, against a limit of 2.7. The first change of the replica's timing failed it. It now measures 4 seconds against the same limit.

**Test.** `SlowProposerScenarioTest.demotesProposersThatRaiseTheirDelaySlowly` is expected to fail. `AttackLatencyTest` checks the bound that includes the hedge delay.
