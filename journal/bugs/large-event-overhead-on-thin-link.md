# On a thin link, events of 64 KiB cost more than their size plus 5%

Found by an independent tester (a model). It is what remains of [a stall](thin-link-large-alarms-stall.md). **Fixed;** the last section has the outcome.

**Symptom.** The simulator's link is the worst case: all connections share one unbounded FIFO queue. For 4 events, beyond the idle traffic:

| rate | received bytes over their size, before | now |
| --- | --- | --- |
| 64 kbit/s | 9, and unfinished after 300 s | 1.2 |
| 128 kbit/s | 3.4 | under 1.05 |

**Cause.** Traced frame by frame.

- A client without a rate sample gave a source 13 ms for its first packet, which takes 190 ms. Each further source was queued behind the
  earlier copies, so it too seemed silent.
- The lease's grant waited behind the copy, so the client asked all 7 members every 2 s, dialled their second endpoints, and restarted them.
- A restart during a transfer made the link seem 6 times as fast, and the window then let 2 copies into the queue.

**Fix.** Without a sample, the timeout includes the shortest handshake. While a copy that may take over 5 s arrives, no source is
replaced for silence, and the client neither repeats its lease request, nor dials, nor restarts. The window's rate counts from the last progress.

**What remains.** If the copy overtakes the third digest, the client cannot tell it from a hostile member's endless frame, and
must keep asking for its lease. Those grants are the 20%.

**Test.** `ThinLinkScenarioTest.largeEventsCostTheirSizePlusFivePercentAt128Kbit` and `receivesOneCopyOfLargeEventsAt64Kbit`.
`largeEventsCostTheirSizePlusFivePercentAt64Kbit` was expected to fail.

## The test passed only by its seed

[The LSM store](../lsm-switch.md) shifted the simulator's timing, and `receivesOneCopyOfLargeEventsAt64Kbit` failed: the events had not arrived after 45 s.
With the old store it passed for only 3 of 28 seeds.

**Cause.** A new subscriber has no rate sample, so its window is 64 KiB, and all 7 members send their backlog of small events whole. That fills the link for about 20 s.
The client extended its answer timeout only behind a large frame, so it closed healthy links, and it queued 7 more grants every 2 s.

| change | seeds that pass | seeds that fail on bytes alone or first |
| --- | --- | --- |
| the timeout is also extended, once, while small frames of any slot arrive | 0 of 16 | 7 |
| and a member is not asked again while its grant may be queued (adopted) | 6 of 12 | 6, with 34 to 37% of overhead |
| and without a sample, the window is what a handshake's rate carries 7 times in 2 s | 12 of 12 | 0 |

The last change is not adopted. A handshake cannot tell a distant link from a thin one, so a distant subscriber would need more round trips for a burst, which was not measured.
Without it, messages that a new subscriber sends during its backlog can still expire.

## Outcome

"Those grants are the 20%" was only part of it. A trace at 64 kbit/s also showed all 8 of the subscriber's own messages expiring during its first backlog,
which no test checked. Each row adds to the one before. Overhead is beyond the manual's idle traffic; simulated, 12 seeds unless stated.

| change | overhead at 64 kbit/s | at 128 | own messages that fail, of 8 |
| --- | --- | --- | --- |
| none (seed 1) | 45%, unfinished | 6.4% | 8 |
| at most 4 members owe a grant on a busy downlink; the primary gets a new position last, so that digests precede its copy; a small event costs the window 7 copies; the first window from a handshake of 2 packets | 5 to 9%; 55% in 2 seeds | 3.3 to 5.5% | 5 to 8 |
| a handshake counts as 1 packet; the window grows by the lower of 2 measurements; one more wait for a long copy's first packet; no repeated position after a lease has lapsed | 1.6 to 4.6% | 3.2 to 5.5% | 3 to 4 |
| the window stands still while messages wait for a clock sample | 1.9 to 5.7% | 3.2 to 5.3% | 0 |
| no second lease attempt on a busy downlink (30 seeds) | 1.4 to 4.8% | 3.1 to 5.1% | 0 |
| the window also grows by 3/7 of one measurement (30 seeds) | 1.5 to 6.3% | 3.7 to 5.7% | 0 |
| a grant omits a repeated view, and a late renewal is urgent (40 seeds) | 0.8 to 3.3% | 2.0 to 3.2% | 0 |

The 55% were a result of the second row itself: the primary, asked last, missed its first packet's timeout and was replaced.

The cost for a distant subscriber, in ms until it has a burst of small events, at 100 Mbit/s (one seed; before, then after):

| round trip | subscriber | 50 events | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| 20 ms | has sent nothing | 15, 15 | 43, 61 | 141, 112 |
| 20 ms | has sent requests | 14, 14 | 22, 22 | 62, 110 |
| 50 ms | has sent nothing | 30, 30 | 137, 136 | 273, 245 |
| 50 ms | has sent requests | 29, 29 | 135, 88 | 222, 231 |

The window may now grow 8 times in a step, not twice. Without the rule of 3/7, the last row had 187 and 277 ms.

**A review of the earlier fix** (by a model). "A member is not asked again while its grant may be queued" used the link's answer timeout. Any event cleared that, so behind a
backlog it still asked all 7, and an unanswered request set it, so it could skip a member that owed no grant. Links now record an owed grant by itself.
Its longer answer timeout is sound: it applies once, and the transport's own timeout bounds it.
