# Messages expired early after a cut

Found by the recorded-history check, in 7 of 196,171 calls of one run.

**Symptom.** All wall clocks were stepped by 30 s, and the clients were then cut off from 6 hosts for 10 s. Messages with an
expiry of 10 s were answered `expired` after about 8.2 to 8.7 s. None was applied, so the answer was true.

**Cause.** An expiry comes from the lower bound of the agreed time, which is early by the delay of the best sample. The client
[waits for a better one](bug-first-message-expires-early.md) until it has 3. A client that has just started asks every 2 s during a cut of
its downlink, and then gets all those grants at once. They counted as 3 samples, of which the best was up to 2 s old. The clock step
plays no part.

That run's history was not kept, so the trace rests on a scripted case with the same signature, an error below 2 s. A run of 240 s with only
these two faults did not show the bug on the old code (673,434 calls).

**Fix.** A sample counts only if it was requested after the previous one arrived. Cost: up to 2 round trips after such a cut.

**Test.** `RetryLoadTest.messageOutlivesCutThatDelaysSeveralLeases`.
