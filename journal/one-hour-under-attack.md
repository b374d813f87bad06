# One hour under attack

Release 0.1.0 grew by 3 GiB in an hour of `attack.toml`, and did not level off.

**Method.** Commit `17d041a3`. `attack.toml` for 3,600 s, cut to 5 groups at 420 messages/s, so that each of its five sets of attacks had one
group with 2 hostile replicas. Other work shared the 32 cores, at a load average of 35 to 228. The processes were sampled every 2 minutes.

| minute | wormholes, PSS in MiB | replicas, PSS in MiB | descriptors of both | disk in MiB |
| --- | --- | --- | --- | --- |
| 2 | 1,525 | 3,239 | 2,778 | 1,419 |
| 14 | 1,547 | 3,268 | 2,737 | 1,962 |
| 26 | 1,547 | 3,438 | 2,817 | 1,815 |
| 38 | 1,547 | 3,575 | 2,831 | 1,845 |
| 50 | 1,547 | 3,527 | 2,792 | 1,858 |
| 60 | 1,547 | 3,559 | 2,808 | 1,870 |

**Result.** Memory, descriptors and disk level off; the replicas' figure follows the number of successors. All 1,518,614 messages completed, with no
violation of order, integrity or durability. Of 549 rebuilds none was overdue, and no correct member was excluded or restarted.

The run **fails its latency limits**: 18,080 messages were late, the p99 was 221 ms and the maximum 1,091 ms. On so loaded a machine that says little.
