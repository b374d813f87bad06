# A replaced gateway's late STARTDT keeps old values good

**Status.** Fixed. `TakeoverScenarioTest.valueIsNotTopicalWithin4SecondsAfterHeldStartHasStoppedHolder` passes.

**Found by.** The seeded test found the case without a held frame, which is fixed. This one remained.

**How it showed.** The network holds a gateway's STARTDT, and the gateway is suspended, so it cannot reset its connection. Its successor connects. The frame then
arrives, and the outstation stops the successor's data transfer without closing that connection. Points stay good until the successor reconnects, 55 heartbeats after its start.

**Cause.** An outstation confirms test frames on a stopped connection too, so a heartbeat does not show that data transfer is still started. Only an I frame does.

**Fixes considered, and not built.**

- Count only I frames until an unclean connection has settled. Every point of a quiet outstation would then be `not_topical` for 40 s after each kill.
- Interrogate every 2 s in that time. On a slow link, one interrogation takes longer than that.
- Repeat STARTDT in place of the test frame. We have no device to show how outstations treat it on a started connection.

**Fix.** The first option, with a cheap way to get an I frame. Until an unclean connection has settled, each heartbeat record carries the time of the newest heartbeat that an I frame has
followed. If none comes within 0.2 s, the gateway sends a test command (type 107). It operates nothing, and an outstation that lacks it answers with
"unknown type", which is an I frame too. The count of heartbeats, and so the time to settle, is unchanged.

**Cost.** In those 40 s the times lag by one heartbeat: points become good 1 s later, and tolerate 1 s less delay. No physical device has been tried. One that ignores the
command has `not_topical` points while it is quiet. One that closes the connection at an unknown type would never have settled, so a connection
that ends with its first test command unanswered is followed by one that sends none. The stopped connection is still replaced only after 55 heartbeats.

The simulated socket took every I frame but an interrogation for a process command, and demanded a grant for it. It now exempts type 107 too.
