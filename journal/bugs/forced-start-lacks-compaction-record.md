# A forced start from 3 disks can lack a compaction record (fixed)

**Found by.** A scenario failed at [the switch to the LSM store](../lsm-switch.md). It was first given one more message, which hid the failure. A reviewer (a model) restored it.

**How it shows.** Three hosts compute no compaction step, every host loses power, and the other 4 lose their disks, which is beyond the fault bounds.
The group then needs `cold-start --accept-data-loss`, which truncates the log at the first missing record. Before the switch, this scenario needed no truncation.

**Cause.** A member that fetches a committed record appends it without a sync, like any fetched batch. Its next vote syncs it, and an idle group has none.
By the source, the truncation also discards any later message, even one for which those hosts voted before they fetched the record.

**Fix.** A member syncs fetched batches at the end of the round in which they arrive. A round with votes does that anyway. What remains is the time of
one sync, as for any batch for which those 3 hosts did not vote.

**Test.** `MissingBatchScenarioTest.missingCheckpointIsComputedAgainWithoutLoss`, unchanged.
