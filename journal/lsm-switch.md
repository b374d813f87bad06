# Running replicas on the LSM store

[The store](lsm-store.md) needs three things from a replica: votes on compaction, a throttle, and joiners that follow the newest checkpoint.
[The protocol](lsm-store.md#compaction-records) has the rules. No figure for speed was measured for these choices.

## Choices

- **A compaction record is a fourth kind of member record.** It reuses their chunks, their repeated votes and their room in the tally. Only the
  store's own thread knows the open step, so delivery passes on every such record.
- **The throttle has two levels.** One level would stop commands with everything else, and exempting them would leave the backlog unbounded.
  Voters check proposals too, or a hostile proposer would bypass it. One command admits its whole proposal, so such a proposer can still fill the second level.
- **Only checkpoints before the committed one may be skipped.** The store first skipped any incomplete one. On paper, members that replay
  after a power failure skip different ones, and then have none in common within their windows of 4 votes.
- **Pins, the disk budget of checkpoints, expediting and a joiner's extra batches are deleted.** Retained checkpoints share all files but
  those that were merged between them.
- **A joiner moves at the first commit, and then at every second.** Moving at each leaves it one interval for 4 round trips and the changed files.
  Members keep a checkpoint for two. A joiner that needs longer than that never finishes while the load lasts. With 200 ms of extra delay and a
  checkpoint each second, a simulated joiner was admitted in under 4 s. [That rule was later replaced](bugs/slow-joiner-never-restores.md).
- **The simulator keeps the real backlog of 32 MiB** in scenarios and in seeds that check latency, since messages have their real sizes.

## Failures and wrong guesses

- **The first joiner moved to any committed checkpoint in its log.** After an operator had selected an older one, it moved straight back to the lost one,
  and 7 scenarios of `MissingBatchScenarioTest` failed. It now follows only commits after its welcome.
- **Scripted scenarios depend on the random stream and on the entries of an idle group.** The store draws other delays, and appends records,
  so some scripts no longer built the situation that they test.
- **Waiting 2 s for an output stalled a group after a replay.** No peer had the outputs that were newer than the checkpoint, so no later checkpoint
  was complete, and members filled their window of 4. Five scenarios of `DivergenceScenarioTest` found it. A replica now computes once its peers report that they lack the file.
- **A forced start from 3 disks can lack a compaction record**, like any batch for which those hosts did not vote. The operator must then truncate the log at it.

## What still fails in the simulator

- **`AttackLatencyTest.keepsTheMedianWhenProposersRaiseTheirDelaySlowly`, without direct votes.** Its limit is 5.7 to 5.8 ms. For seeds 1 to 5 of the same workload, the medians
  are 5.8, 5.2, 5.3, 5.2 and 5.9 ms, and with the old store 5.3, 6.0, 5.3, 5.2 and 5.9 ms. So the miss is older than the store. Its cause is unknown.
- **`ThinLinkScenarioTest.receivesOneCopyOfLargeEventsAt64Kbit`** passes, but [exceeds its limit on bytes with half of the seeds](bugs/large-event-overhead-on-thin-link.md).
- **`StormScenarioTest.slowDisksProvokeNoHedgesOrFetches`** counted 3 fetches of compaction records. It now allows those, and no others. That change has had no independent review.
  The first guess was the vote room that records reserve, but releasing it changed nothing.
