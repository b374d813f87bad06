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

**Three more causes.** Another tester (a model) found the script failing again on busy hosts. With round trips of 10 to 30 ms the simulator showed the same.

| cause | fix |
| --- | --- |
| An identity had 4 direct votes open, so 280 requests a second needed commits within 14 ms. The wait counted as commit time, which delayed the proposals that could have helped. | A request whose client's other sessions hold the votes is proposed at once. |
| A proposer reserved the penalized price for each open request, which allowed 6. | It reserves that price only during a penalty. |
| Delayed sessions took their links for thin and chose different primaries. The surcharge for that kept them delayed. | Light requests have no surcharge. |

From 13 s after the burst, the median at 10 ms was 390 ms and is 23 ms. No subset that was tried was enough: without the first fix it stays at 390 ms, and without the second
the maximum at 20 ms is 243 ms. At 30 ms the median is 110 ms and the maximum 330 ms, which belongs to [the deadline under load](deadline-missed-under-load.md).
Cost: such requests have their signatures checked, as in any proposal.

**Test.** `SharedIdentityScenarioTest`.
