# Two simulated rebuilds had become too slow

**Found by.** CI. Both tests passed in 0.3.0. Fixed.

| case | limit | result before |
| --- | --- | --- |
| a joiner behind a delay of 300 ms, with a checkpoint each second | 7 of 8 seeds are admitted within 5 s | 4 were; the others needed up to 6.1 s |
| a planned rebuild on 3% of a core | none is overdue | one was, by 0.02 s |

## Measurements

Each scenario ran with the seeds 1 to 16. The second figure is the time for which the view had a successor, in one rebuild and the start of the next.

| commit | distant joiner: mean, and seeds over 5 s | 3% of a core: mean, and overdue seeds |
| --- | --- | --- |
| 0.3.0, on the tree | 3.65 s, 4, of which 1 is a seed of the test | 2.00 s, 0 |
| `c0f4ea14`, on the LSM store | 3.18 s, 0 | 4.39 s, 0 |
| `17ef6d10` | 5.08 s, 9 | 4.71 s, 0 |
| `d73b0c21`, before this fix | 4.73 s, 8 | 4.43 s, 1 |
| this fix, still keeping fast links too | 3.10 s, 1 | 4.24 s and 0, measured with the links alone |

**The first** came with `4b9fa426`, which adds the view to each manifest. With the simulator's pieces of 1,024 bytes, a manifest then takes two round trips. A trace showed why that costs 1.5 s:

1. The manifests arrived shortly before a commit. `RestoreMovePolicy` took the few bytes of that interval for the transfer's rate, and moved a restore that was 1.5 s from its end.
2. The importer closed its links whenever it lacked no file. The replay then needed new links for each compaction output. Each waits for a handshake and a lease, and starts with a window of one request.

Both happen with real sizes too.

**The second** has no single commit after `17ef6d10`, as was first assumed. The mean doubled between 0.3.0 and `c0f4ea14`, and later changes only moved the test's seed across the deadline. In the trace, the joiner writes 118 KB, over half of it
one file of large values, with a disk request for each KiB on the simulator's one worker thread. **The fix leaves most of that doubling**, so this case passes with less margin than in 0.3.0.

## Fix

A restore does not move at the first commit after its manifests have arrived, and idle links stay open for 2 s if every source needs over 10 ms for a response.

**Cost.** A long restore first moves one checkpoint later. Up to 7 slow links stay open for 2 s after a fetch.

| tried for the distant joiner | result |
| --- | --- |
| Keep fast links too. | It changes the random sequence of every scenario with a rebuild, and `SlowProposerScenarioTest` then had a median of 2.8 ms against a limit of 2.7. Fast links are cheap to replace. |
| Keep the links, alone. | 4.41 s, and 8 of 16 over. |
| Send a file of one piece with its digest list whenever both fit a frame. | 3.26 s, and 0 of 24 over, which confirms the cause. It changes nothing with the real sizes, and a seed of `StateTransferTest` repeats 4% too many bytes. |
| A restore stays if it will end within 4 or 8 commits, not 2. | 5 and 6 of the 8 seeds are in time. |
| With the links, no move before the manifests have arrived either. | 2.93 s, and 1 of 40 over. But a joiner whose checkpoint no member keeps, and one behind 600 ms, then miss their limits. |
| [Free obsolete values](deleted-records-keep-disk-space.md) from 4 KiB on. | The second case passes. Real cells need a margin of megabytes. |

**Tests.** `CompactionScenarioTest.joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad` and `ExpensiveClientScenarioTest.rebuildsInTimeBesideOrdinaryClients`, with their limits and seeds unchanged.
`distantJoinerCatchesUpWhileTheGroupCompacts` required a move at a delay of 400 ms, where the joiner now needs none. It still requires the admissions at 200 and 400 ms, and now an admission and a move at 600 ms.
