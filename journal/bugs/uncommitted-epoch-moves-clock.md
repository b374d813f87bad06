# An epoch that never committed moved the agreed time forward

**Found by.** The simulator, in seed 68082 of 44,000.

**How it showed.** A cold start's coordinator began an epoch and was paused. The wall clocks stepped back by 44 s, and the others began an epoch of their own. When the
first host resumed, the agreed time jumped by 44 s, which expires messages early, and 4 slots were reported as overdue.

**Cause.** Every host took the latest epoch in any probe, and after the step the abandoned one was the latest.

**Fix.** Once its term has a committed record, a host ignores a later epoch than the committed one, unless it comes from a later term. The host that has such an epoch replaces it
with its coordinator's.

**Limit.** If that host returns before an election, its epoch wins. The next term then commits it or begins a later one, so clients are told, as of any epoch.

**Test.** `AgreedTimeTest.uncommittedEpochFromBeforeAClockStepMovesNoClock`.
