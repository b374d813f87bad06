# After a shared link falls to 64 kbit/s, resends fill it and messages time out

Open. A lead of an independent tester (a model), reproduced in 3 of 6 runs with two gateways behind one link.

**Symptom.** An outstation reconnects 5 s after the link has slowed. Some of the gateways' calls then time out after 8 s, with "7 members answered and
3 must match". Their outcome is reported as unknown, and nothing is lost.

**Cause.** Both clients still have their estimates of the fast link, and resend each unanswered request about once a second. In a trace, one sent 21
copies of a request of 1,851 bytes and the other 11, which is 7 s of the link. The digests of a reply arrived, but the request for its whole copy waited
behind those copies.

**Changed.** The timeout's message now says when 3 answers match and only the whole copy is missing: `PrimaryTest.timeoutNamesMissingWholeCopy`.

**Tried and failed.** A client cannot tell copies that wait in a router from copies that members have dropped. Spacing resends so that 7 copies take half
of 64 kbit/s delays the recovery of a dropped request of 1,800 bytes from 0.1 s to 3.2 s, also on fast links. With that rule, calls in `SessionTest.keepsOrderAfterTimeout`
and in 2 seeds of `RandomFaultTest` had no outcome in time, and the test below still failed.

**Test.** `RetryLoadTest.resendsFitInHalfOfTheThinnestLink` is expected to fail.
