# Fault tests were loosened after they failed

**This bug is open:** the system misses some of the restored limits. Each is an expected failure beside the test that passes.

**Found by.** A reviewer (a model), in the history of the tests.

**Cause.** The rewrite of the ordering traded latency and traffic for simplicity, and the limits followed it.

| | what was loosened | outcome |
| --- | --- | --- |
| F2 | a storm's p99 of 30 ms | Restored for 2 mixes. With `EQUIVOCATE` and `LIE` it is 63 to 111 ms: **expected failure**. The client's rules are not the cause: without its pacer and its primary, seed 2 has the same 86 ms. All of its slow messages fall in the first second of the attack. |
| F2 | bursts at 25 and 60 times the rate, with repeated switches, a p99 of 20 ms and a maximum of 25 | Restored at 25, and with switches again in `switchesToProposalsKeepTheStrictLimits`, after a higher direct rate had removed them. At 60, 6 of 12 seeds missed a limit, by up to 17 ms. Since direct votes go up to 8,000 a second that rate causes no switch: seeds 3 to 10 pass, and seed 11 has a maximum of 25.2 ms. Seeds 3 to 34 pass since `8bdaec47`. With a switch at 4,000, seeds 3 and 4 must stay below 50 and 100 ms. |
| F2 | no hedge, fetch or accusation on slow disks | Restored. It holds in 51 of 52 runs with other seeds. |
| F2 | commands take under two thirds of the updates' median in a burst on slow disks | The client's pacer had delayed the updates. With the simulator's tiny segments the medians were 35 and 67 ms, and are now 42 and 42: **expected failure**. A prototype (`experiments/avalanche/write-priority.patch`, on `c40318bd`) gave commands writes of their own while the others are slow. With one such write in a row the medians were 34 and 47 ms, and with three 29 to 34 and 47 to 50, so 3 of 4 bursts still missed. A command takes 26 ms with segments of the real size, as do the updates, so the ratio needs updates that wait on purpose. It was not kept. |
| F3 | the median under a slow proposer, without direct votes | Restored. It was 5.3 ms against a limit of 2.7, and members now skip peers whose pings lag. The margin is small: an intermediate commit had 3.0. A hostile proposer that answers pings promptly still costs one hedge delay. |
| F3 | `STOLEN_KEYS` and `EXHAUST_HOST` are excluded | They always were: both act outside the replica's core. `RebuildScenarioTest` and `ContainmentTest` cover old keys and a host's resources. |
| F4 | the audit demanded only the newest 24 MiB of a full stream | A replay that lacks events for want of space must now also hold 56 MiB, at the earlier rule's 512 bytes an event plus the payload. `CheckerTest` shows it, and a real audit passes it. |
| F5 | the flood's second vote | Restored. Without it, 10 times the calls had cost 1.57 times the bytes against a limit of 1.25. Votes that never commit now have a [budget of their own](../vote-budgets.md). |
| F6 | no full collection for 21 minutes | Replicas now use G1, which collects concurrently. The governor that caused those collections is deleted, with its tests. |
| F7 | 450 requests in a storm | Fixed. There were 591, because the deadline's limit applied to the time between requests. Applied to the first message's wait, it gave 469. A message that was submitted during a request now also keeps its pace after that request's reply, which meets the limit. The longest wait is unchanged. |
| F7 | `BatchingTest`'s storm, with commits of 50 ms | Restored with an interval of 50 ms: 102 ms and 600 requests, as before. The limit of 450 requests needs a longer interval, since one now starts at the previous request. Its test has 80 ms. |
| F7 | a sender fills its window while the memtable is at its bound | Fixed, and restored with the whole window of 16, where the memtable had reached 20.01 MiB against the test's 20. While a checkpoint is due, a member admits only 4 requests of a client at a time. |
| F8 | the benchmark's exact expiry of a command | A command's deadline now comes from its client's clock, and the checker accepts any earlier one. Not restored. |
| F8 | the benchmark's garbage attackers and expensive clients | The clients' JVM now starts before their fault. One run of `expensive-client.toml` then carried 33 MB/s, against 28 to 32 before and 34 to 41 in the generator. That a garbage attacker stays down is the product's defence, and the workloads are unchanged. |
| F18 | a check of each burst | Removed with the pacer, [whose delay of the updates caused the ratio](../flow-control.md#what-failed). Before, the ratio of the medians is 0.56 to 0.68 in 20 bursts against a limit of 0.67, so a change of timing can fail it. |
| F19 | paced fetches of stored replies | Restored beside the paced test. Both pass. |
| F19 | 1 s more after a join timeout | Kept: the join timeout alone equals the scenario's general timeout, and the test asserts nothing on that time. |
| F19 | the benchmark clamps negative delays | Kept: the two times come from different clocks, and no verdict depends on the figure. |

## The second reading, after shards

| test | what changed | outcome |
| --- | --- | --- |
| `BurstScenarioTest`, the ratio of the medians | It was checked only with batch log segments of their real size. | Restored with the tiny ones too, where it is 0.47 to 0.58 against 0.67. |
| `StormScenarioTest`, no fetch on slow disks | Fetches of compaction records are allowed. | Kept. The earlier count is now 5 and 2, all of compaction records, which nobody proposes. Any other batch that is served fails it. |
| `RebuildScenarioTest`, a commit after a truncation | Its store starts no merge. | Kept: a merge's record would prevent the truncation that it tests. Two broken variants depend on it. |
| `StateTransferTest`, restarts on newer checkpoints | The limit of 6/5 of the state became all written bytes plus 1/8. | Kept: each checkpoint now adds files, which a joiner must fetch. |
| `CompactionScenarioTest`, a distant joiner | `RESTORE_MOVED` counted commits during a restore, which no longer imply a move. It is asserted at 400 ms, not 200. | It counts real moves. The admission is still asserted at 200 ms, where the joiner needs no move. |
| `FileTamperingTest` | The attacker skipped the shard's manifests, which are sealed too. | It reopens them again. The test then failed in 3 of 10 runs, which was first put down to that. It had prepared 6 tables, and with one more checkpoint a merge replaced them all. Only tables now take turns at the 4 methods, so it prepares 4. |
