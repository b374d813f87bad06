# On a thin link, events of 64 KiB cost more than their size plus 5%

Found by an independent tester (a model). It is what remains of [a stall](bug-thin-link-large-alarms-stall.md). **It is open at 64 kbit/s.**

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
`largeEventsCostTheirSizePlusFivePercentAt64Kbit` is expected to fail.

## The test passed only by its seed

[The LSM store](lsm-switch.md) shifted the simulator's timing, and `receivesOneCopyOfLargeEventsAt64Kbit` failed: the events had not arrived after 45 s.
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
