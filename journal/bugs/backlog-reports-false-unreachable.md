# A backlog on a slow link made a healthy group look unreachable

Found by an independent tester (a model). Caused or made worse by [ignoring old events](backlog-reports-false-reachable.md). Fixed, with [a second fix](own-backlog-reports-false-unreachable.md), except as under "What remains".

**Symptom.** `watch --groups all --from oldest` at 1 Mbit/s reported `unreachable` 4 times in 40 s, between the events of a group that committed.

**Cause.** The probe's reply waits behind up to 2 s of events, which is the whole grace period. A missing reply was taken as evidence, although the link had not drained.

**Fix.** This was the third bug in the rule, so each report now needs its own evidence. `reachable` needs a recent commit. `unreachable` needs a read without an answer for 2 s, and proof that none is under way:
no stream frame of the group has arrived for 1.5 s, or 3 members have answered a status check that was sent 1 s after the request, without a reply before it. Each link is FIFO, so a backlog delays that proof and cannot cause it.
The 3 members that serve a backlog answer such checks, also under release 0.4.0, and the client already sent them.

**Cost.** During a backlog, a true outage is reported later by [up to three queueing delays](backlog-delays-unreachable.md). A hostile member's frames can delay a report to 10 s, if fewer than 3 members answer.

**Rejected.** A smaller window limits the rate on a long round trip, and only moves the threshold. Counting another group's frames would let its load delay the report of a dead shard.

**What remains.** At 512 and 256 kbit/s, a backlog has delayed a lease's renewal until the lease lapsed, which counts as an outage. From reading, so does another group's backlog while fewer than 3 links are within a frame. `GET /v1/groups` waits 2 s for its read, whatever the backlog.

**Tests.** `StreamInterfacesTest.replyThatWaitsBehindABacklogIsNoOutage`, and three cases of `GroupProbeTest`, of which `backlogOfAnotherGroupIsNoOutage` was expected to fail.
The first failed before. The script `fixes-of-clients/backlog-reports-false-unreachable` passes at 1 Mbit/s, and was not run at other rates.

**Closed** by [pushed progress](../pushed-progress.md), which has replaced the probes above and their tests. See `ProgressTest.backlogOfAnotherGroupIsNoOutage`. A lapse of the lease is [the other entry](own-backlog-reports-false-unreachable.md).
