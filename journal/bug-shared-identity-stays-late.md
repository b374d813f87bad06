# 64 clients of one identity stayed late below its rate limit

Found by an independent tester (a model).

**Symptom.** At 280 calls a second the median stayed at 0.4 to 1.7 s.

**Cause.** There were two. Resent requests used up to 256 of the identity's 400 frames a second. And debt at the
penalized price renewed the penalty, so a client above 100 requests a second never left it.

**Fix.** Resends have a budget of their own. A penalty is followed by 4 s at the ordinary price, and doubles up to 40 s
if the client is then still in debt. Cost: a flooder gets its ordinary limit for those 4 s, which a client just inside
its limits always had.

**Tried.** In the simulator, the change of the penalty alone changed nothing. The budget for resends alone made it
worse: 100 requests a second and 6 s of latency, without end. With both, the latency is 2 ms from 10 s after the burst.

**Test.** `SharedIdentityScenarioTest`.
