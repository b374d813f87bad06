# After a backward clock step, valid points read `not_topical` for minutes

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation's clock was set back once. Each point's next report was `not_topical`, for 0, 4, 8, 16, 32 and 64 s,
and each alarm had `possible_repeat`.

**Cause.** Each point detected the step again, and each detection doubled the delay that was meant for malformed responses, up to
15 minutes.

**Fix.** Outdated time tags that have kept their offset from the arrival time for 2 s, within 1 s, come from a clock that was set back,
and are accepted for every point. The delay of an interrogation for a stale value is at most 8 s.

**Cost.** The first report after a step, and those of the next 2 s, are still flagged. A replay whose delay stays constant for 2 s is taken for
a step. After a kill there are up to 7 more interrogations, not 5.

**Tried and failed.** On paper: forgetting all time tags at the next interrogation. A replay that continues after that interrogation
would then store old values with good quality.

**Test.** `StaleValueDetectorTest.acceptsReportsOfClockThatWasSetBack` and
`InterrogationScheduleTest.boundsDelayOfInterrogationForStaleValue`.
