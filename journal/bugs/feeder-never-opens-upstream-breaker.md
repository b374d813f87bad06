# The feeder example never opened the upstream breaker

**Found by.** An independent tester (a model), on a real cell with a scripted outstation. It was in no release.

**How it showed.** A failed bay unit kept the breaker's last position, open, with the flag NT, and refused its command. After a fault the feeder stayed in `opening_breaker`, and nothing cleared the fault.

**Cause.** [The last fix](feeder-ignores-fault-after-takeover.md) set the timer again for as long as the position was open and only `not_topical`. It assumed that the group had added the flag, and would remove it.

**Fix.** Two fixes had guessed who sets that flag, which an extension cannot know. The rule no longer depends on it. Only a position that was reported since the fault delays the upstream breaker, and for at most 60 s.

**Cost.** The example stores two times for each feeder that has had a fault. If a connection needs over 60 s to settle, the upstream breaker opens although the breaker is open. That is the safe side.

**Test.** In `FeederExtensionTest`: `positionThatIsNotTopicalSinceBeforeTheFaultDoesNotDelayTheUpstreamBreaker` and `upstreamBreakerOpensIfTheBreakersReportsStayNotTopical`. Both failed before.
The script of this name is in `experiments/finds/fixes-of-clients`.
