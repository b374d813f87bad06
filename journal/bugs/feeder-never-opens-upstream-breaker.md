# The feeder example never opened the upstream breaker

**Found by.** An independent tester (a model), on a real cell with a scripted outstation. It was in no release.

**How it showed.** A failed bay unit kept the breaker's last position, open, with the flag NT, and refused its command. After a fault the feeder stayed in `opening_breaker`, and nothing cleared the fault.

**Cause.** [The last fix](feeder-ignores-fault-after-takeover.md) set the timer again for as long as the position was open and only `not_topical`. It assumed that the group had added the flag, and would remove it.

**Fix.** Two fixes had guessed who sets that flag, which an extension cannot know. The rule no longer depends on it. A position from before the fault does not delay the upstream breaker, unless [the gateway is lost](feeder-opens-upstream-breaker-after-restart.md), and nothing delays it beyond 60 s of the group's service.

**Cost.** The example stores a time and a count for each feeder that has had a fault. If a connection needs over 60 s to settle, the upstream breaker opens although the breaker is open. That is the safe side.

**Test.** In `FeederExtensionTest`: `positionThatIsNotTopicalSinceBeforeTheFaultDoesNotDelayTheUpstreamBreaker` and `upstreamBreakerOpensIfTheBreakersReportsStayNotTopical`. Both failed before.
The script of this name is in `reproductions/fixes-of-clients`.
