# Messages expired early after a clock step and a cut

Found by the recorded-history check, in 7 of 196,171 calls of one run.

**Symptom.** All wall clocks were stepped by 30 s, and the clients were then cut off from 6 hosts for 10 s. Messages with an
expiry of 10 s were answered `expired` after about 8.2 to 8.7 s. None was applied, so the answer was true.

**Cause.** After the step the agreed time gains 0.5 ms a second. A sample's upper bound left that out, so for a reply that the cut had
delayed by 10 s it was 5 ms too low. The seventh host's leases had kept the bounds narrow, so the two were disjoint. The client took that
for a frozen machine and kept only the reply's bounds, whose lower one was 10 s old. It [waits for a better sample](first-message-expires-early.md)
until it has 3, but the other delayed replies supplied those. The queued messages then got an expiry that had already passed.

That run's history was not kept, so the trace rests on a scripted case with the same faults and symptom. A real run of 240 s with only
these two faults did not show the bug on the old code (673,434 calls).

**Fix.** The upper bound includes the slew, and a sample counts only if it was requested after the previous one arrived.

**Tried.** The first guess, a new client whose first grants arrive together, did not fail in a scripted run.

**Test.** `RetryLoadTest.messageOutlivesCutFromSixHostsWhileTheAgreedTimeSlews`, `delayedSampleKeepsTheBoundsOfASlewingClock` and
`samplesThatOneCutHasDelayedCountAsOne`.
