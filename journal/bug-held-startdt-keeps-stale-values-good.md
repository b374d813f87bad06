# A replaced gateway's late STARTDT keeps old values good

**Status.** Open. `TakeoverScenarioTest.valueIsNotTopicalWithin4SecondsAfterHeldStartHasStoppedHolder` is expected to fail.

**Found by.** The seeded test found the case without a held frame, which is fixed. This one remained.

**How it showed.** The network holds a gateway's STARTDT, and the gateway is suspended, so it cannot reset its connection. Its successor connects. The frame then
arrives, and the outstation stops the successor's data transfer without closing that connection. Points stay good until the successor reconnects, 55 heartbeats after its start.

**Cause.** An outstation confirms test frames on a stopped connection too, so a heartbeat does not show that data transfer is still started. Only an I frame does.

**Fixes considered, and not built.**

- Count only I frames until an unclean connection has settled. Every point of a quiet outstation would then be `not_topical` for 40 s after each kill.
- Interrogate every 2 s in that time. On a slow link, one interrogation takes longer than that.
- Repeat STARTDT in place of the test frame. We have no device to show how outstations treat it on a started connection.
