# Two simulated rebuilds have become too slow

**This bug is open, and is a regression.** Both tests passed at `c0f4ea14`.

**Found by.** CI.

| case | limit | result |
| --- | --- | --- |
| a joiner behind a delay of 300 ms, with a checkpoint each second | 7 of 8 seeds are admitted within 5 s | 4 are; the others need up to 6.1 s |
| a planned rebuild on 3% of a core | none is overdue | one is, just before it ends |

**Cause.** Most of the first came with `4b9fa426`: over 40 seeds, the mean rose from about 3.7 s to 5.1. That commit adds the shard's view to each checkpoint's manifest,
which presumably costs a joiner more round trips. The second came after `17ef6d10`, and its cause is not known.

**Tests.** `CompactionScenarioTest.joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad` and
`ExpensiveClientScenarioTest.rebuildsInTimeBesideOrdinaryClients` are expected to fail. Their limits and seeds are unchanged.
