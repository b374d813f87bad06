# After a stall, the replicas counted 16 of the 155 late lines of `publish`

Found by an independent tester (a model). Caused by the second fix of [the late count](late-count-misses-late-messages.md). Fixed.

**Symptom.** `publish` got 25 lines a second, and 4 replicas were suspended for 6 s. The replicas counted only the 16 lines in flight.

**Cause.** `publish` submits further lines only as earlier ones commit, so their expiries date from after the stall. `LateMessageCounter` took them for a new burst.

**Fix.** The expiries of the 4 late requests give the sender's rate. If the client had a queue, but under 3/4 of what that rate predicts for the stall, the sender was blocked, and its messages of the next second count as queued.
A burst after no queue, or after a full one, still counts as nothing. Counting everything after any queue was rejected, since it would count a burst that follows a steady sender's stall.

That alone counted 20 of 199 and 152 of 166 on a real cell on an overloaded machine. The likely cause is a first queued request that took over 1 s, which ended the estimate.
So a late request of the queue now extends the stall. Two more stalls then counted 147 of 161 and 135 of 158.

**Cost.** It remains an estimate. A sender that falls silent during a stall with more than 4 requests pending, and sends a burst in the second after it, looks like `publish`, and is overcounted.
Lines that become late only while the backlog drains are omitted: the simulator counts 146 of 160. A case that requires all 160 is expected to fail.

**Tests.** `LateMessageCounterTest.countsBacklogOfSenderThatLimitsItsMessagesInFlight` (15 before), `countsBacklogWhoseFirstRequestIsSlowToo` and `countsNoBurstThatFollowsTheQueueOfASteadySender`,
`LateCountScenarioTest.countIncludesInputsThatWaitedForTheSendersWindow`, and the script `fixes-of-clients/late-count-omits-queue-of-publish`.
