# Two simulated rebuilds have become too slow

**This bug is open, and is a regression.** Both tests passed at `c0f4ea14`.

**Found by.** CI.

| case | limit | result |
| --- | --- | --- |
| a joiner behind a delay of 300 ms, with a checkpoint each second | 7 of 8 seeds are admitted within 5 s | 4 are; the others need up to 6.1 s |
| a planned rebuild on 3% of a core | none is overdue | one is, just before it ends |

**Cause.** Most of the first came with `4b9fa426`: over 40 seeds, the mean rose from about 3.7 s to 5.1. That commit adds the shard's view to each checkpoint's manifest,
which then exceeds one of the simulator's blocks of 512 bytes. Two blocks and their digest list exceed its piece of 1,024 bytes, so the manifest takes two round trips, and the restore moves to a newer
checkpoint once more. With pieces of 1,536 bytes, all 8 seeds need at most 3.2 s. Real pieces have 512 KiB, so a real cell does not have this regression.
The second came after `17ef6d10`, and its cause is not known.

| tried | result |
| --- | --- |
| Send a file of one piece with its digest list whenever both fit a frame. | It changes nothing with the real sizes. An interrupted restore then repeats more bytes, which fails a seed of `StateTransferTest`. |
| A restore stays at its checkpoint if it will end within 4 or 8 commits, not 2. | 5 and 6 of the 8 seeds are in time. |
| [Free obsolete values](deleted-records-keep-disk-space.md) from 4 KiB on, so that the joiner fetches less. | The second case passes. Real cells need a margin of megabytes. |

**Tests.** `CompactionScenarioTest.joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad` and
`ExpensiveClientScenarioTest.rebuildsInTimeBesideOrdinaryClients` are expected to fail. Their limits and seeds are unchanged.
