# Suspected gateway bugs that needed no change in the gateway

An independent tester (a model) listed them from reading.

**Claims after a restore.** `ClientGroupPort` has no logic of its own for them. Claims and results name their
command's expiry. Acknowledgements [did need a change](bugs/gateway-acknowledges-by-number.md).
The port's listener ends at a change of history, which discards the queued commands. This was checked by
reading, not on a restored cell.

**A saturated link, or repeated malformed reports, make all points `not_topical`.** That is the promised quality, and no wrong answer. Without a heartbeat, a change can wait in the outstation's queue for any time,
and a malformed report can hide one. Showing such points as good would be the guess that the design forbids.

**A held STARTDT stops a successor's data for 55 s.** The points [are not topical](bugs/held-startdt-keeps-stale-values-good.md) meanwhile, and an event buffer keeps the changes.
The gateway cannot tell the stopped connection from a mute outstation, so [an earlier reconnection](gateway-seeded-test.md#what-the-seeds-found) would reset that for ever.

**Set points are rounded.** 16777217 is sent as the nearest 32-bit float, and 1e-50 as 0. So is 0.1, and a
refusal would break ordinary values. The manual now says so.

**Type 20 in a sequence advances the address by 1.** lib60870 decodes it in the same way (`case M_PS_NA_1` adds the
element's index to the first address). The standard's text was not available. It is unchanged.

**At 64 kbit/s, the command behind an unconfirmed one expires.** Reproduced on a `gridcast dev` cell, during an interrogation of 25,000 points. A command that
followed the unconfirmed one by 4 s expired in 3 of 3 rounds with the default lifetime of 10 s. With 20 s it was written after 11.9 s, in 2 of 2. Each result was true.
Commands go one at a time, and the first has 10 s from its write, so its result came 7.7 to 9.4 s into the second's lifetime. The rest did not cover a claim on that
link. The manual now states this limit.

**Claims of expired commands make old points topical.** They do not. The group rejects such a claim, which discards its extension of the lease.
`GatewayOutageTest.claimsOfExpiredCommandsDoNotMakeOldPointsTopical` shows it.

**With 6,000 alarm points at 64 kbit/s, the last is not good after 121 s.** It is no stall. On a `gridcast dev` cell with two gateways on one link, the points became good at
a steady 95 a second, the last after 129 s. The reads before the interrogation took about 45 s. The first 19 s went to a connection that ended with a timeout of 8 s,
probably because the other gateway's invalidations shared the link. The next connection was kept.
