# After a shared link falls to 64 kbit/s, resends fill it and messages time out

Fixed. A lead of an independent tester (a model), reproduced in 3 of 6 runs with two gateways behind one link.

**Symptom.** An outstation reconnects 5 s after the link has slowed. Some of the gateways' calls then time out after 8 s, with "7 members answered and
3 must match". Their outcome is reported as unknown, and nothing is lost.

**Cause.** Both clients still have their estimates of the fast link, and resend each unanswered request about once a second. In a trace, one sent 21
copies of a request of 1,851 bytes and the other 11, which is 7 s of the link. The digests of a reply arrived, but the request for its whole copy waited
behind those copies.

**Changed.** The timeout's message now says when 3 answers match and only the whole copy is missing: `PrimaryTest.timeoutNamesMissingWholeCopy`.

**Tried and failed.** A client cannot tell copies that wait in a router from copies that members have dropped. Spacing resends so that 7 copies take half
of 64 kbit/s delays the recovery of a dropped request of 1,800 bytes from 0.1 s to 3.2 s, also on fast links. With that rule, calls in `SessionTest.keepsOrderAfterTimeout`
and in 2 seeds of `RandomFaultTest` had no outcome in time, and the test below still failed.

**Test.** `RetryLoadTest.resendsFitInHalfOfTheThinnestLink` .

## Outcome

The wrong guess was that a client cannot tell the two cases apart: it can ask. In place of a copy it sends `CheckRequest`, which follows the earlier copy on the
same connection. It resends only if the member answers that it lacks the request, and asks again only after an answer. So at most one copy and one question
for each member are ever queued. The test's request now has its 7 first copies and no other.

A request that a member has really dropped costs one more round trip. A hostile member can still ask for a copy at each retry, as it got before.
The run with two gateways was not repeated. `asksEachMemberOnceWhileItsAnswerIsQueued` is a second test.
