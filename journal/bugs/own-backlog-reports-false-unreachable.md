# A group's own backlog still made it unreachable at 512 kbit/s

Found by an independent tester (a model). [The earlier fix](backlog-reports-false-unreachable.md) held only at 1 Mbit/s. Fixed, in two steps.

**Symptom.** `watch --from oldest` reported a healthy group as unreachable up to 5 times a minute. Once, at 256 kbit/s, `reachable` came 8.6 s into a true outage.

**Cause.** The probe took 1.5 s without a stream frame as proof that the links had drained. No frame is delivered before its TLS record is complete, and 7 interleaved records of 16 KiB take 1.8 s at 512 kbit/s.
And it dated a read's commit by the arrival of its answer.

**Fix.** The evidence now comes from the transport: a client is also receiving while 3 members' links are within a frame and their bytes advance. Groups share those links, so that covers another group's backlog too.
An answer that took over 2 s counts from the sending of its read, so the next read ends the outage.

**Rejected.** A partial frame alone: it stays after a cut of the link, which would then be reported after 10 s. Fewer than 3 links: two hostile members could delay each report.

**Tried, and not kept.** Deferring the report of a lapsed lease in the same way gave no report, in one run each at 512 and 256 kbit/s. But no event is delivered without a lease, and the manual promises `unreachable` for that.

**What remains.** Each of the 7 members sends a window of 1,024 events whatever the link's rate, and a lease's grant waits behind them.

**Cost.** A client polls every 250 ms while 3 links are within a frame. An outage whose members answer no status check can be reported after up to 10 s, while another group saturates the link.
After an outage, `reachable` needs one more read, so a lapse at 256 kbit/s was shown for 15 s.

**Tests.** `PartialInputTest`, and `GroupProbeTest.delayedAnswerEndsNoOutageThatBeganAfterItsRead`, which failed before. `SlowDownlinkTest.leaseOutlastsABacklogAt256KilobitsPerSecond` failed until the last step below.
The script is `fixes-of-clients/own-backlog-reports-false-unreachable`.
With one busy and one idle group at 512 kbit/s, it had 16 reports in 60 s before. It had 2 afterwards, both for a lapsed lease, so it can still exit with 1.
At 256 kbit/s it had 4 of those, and at 4 Mbit/s none. The earlier script `backlog-reports-false-reachable` still passes.

**After [pushed progress](../pushed-progress.md),** which has replaced the probes above, the script still had 2 reports in 60 s at 256 kbit/s, in each of two runs on a busy machine. Three of the four were for a lapsed lease, and one for a frame that was overdue.
From reading, `StreamWindow` takes its least size from the latency of small requests, which does not show such a link's rate. 

**The lapses had two causes,** which the test showed once its scripted replicas obeyed the window's bytes.

1. An event counts at its third copy, and on a shared link one member's copies arrive in a row. So half a window completed in 0.1 s, and the next window was 3.3 times too large, every 4 s.
   A single fast interval now proves a seventh of its rate, not three sevenths.
2. A subscription that starts over 128 events behind begins with 64 KiB, and at most doubles that, until its events have shown 4 Mbit/s. `leaseOutlastsALocatedBacklogAt256KilobitsPerSecond` covers it.

The script then had no report in 60 s at 256 kbit/s, in one run. A current subscription keeps the window that its requests suggest, since a slow start would add round trips to each burst of alarms.
