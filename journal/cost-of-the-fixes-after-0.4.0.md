# What the fixes after 0.4.0 cost on the message path

**Method.** `./gridcast bench workloads/cell.toml --out results` ran at the release (`ed36de5c`) and with the fixes, alternated in three pairs, without warm-up runs, on one otherwise idle virtual machine of 32 cores (AMD EPYC).
This was done twice, each time on a new machine: at `1d7185e3`, and later at `39ffe32a`. Fixes after `39ffe32a` are not measured.
The machine's host had other tenants. "vCPU wait" is how long the virtual cores waited for real ones, summed over a whole run.

## At `39ffe32a`

A run took 359 to 371 s. Times are in milliseconds, except the vCPU wait. Rebuilds are counted in groups, and a shard has 12.

| Pair | Commit | Late (over 200 ms) | Late commands | p50 | p99 | Max | CPU a message | Memory a replica, MiB | Allocated a message, bytes | Longest sync | Planned rebuilds | vCPU wait, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | release | 0 | 0 | 14.49 | 46.27 | 182.14 | 2.000 | 444 | 9,835 | 306.3 | 60 | 103.65 |
| 1 | fixes | 165 | 9 | 16.98 | 64.32 | 322.56 | 2.138 | 457 | 10,096 | 170.7 | 72 | 79.65 |
| 2 | release | 0 | 0 | 15.70 | 54.75 | 186.50 | 2.078 | 428 | 9,828 | 200.2 | 72 | 80.72 |
| 2 | fixes | 427,483 | 6,299 | 142.98 | 733.18 | 2,840.58 | 2.073 | 440 | 8,735 | 363.4 | 60 | 1,814.57 |
| 3 | release | 29 | 2 | 13.61 | 43.62 | 239.36 | 2.023 | 444 | 9,871 | 191.0 | 60 | 26.23 |
| 3 | fixes | 1 | 0 | 14.66 | 59.42 | 202.37 | 2.120 | 451 | 10,147 | 176.8 | 72 | 13.82 |

Every run completed all 1,039,790 messages, excluded no correct replica, and exited with 1. Every run missed the workload's `p99_ms` of 20, and those with late messages or commands missed `max_late` or `max_late_commands`. There was no other violation.
In the second run with the fixes, the hypervisor withheld 7.1 cores on average, against at most 0.3 in the other five. That probably explains its latency, but no run of the release in these pairs had such a load.

**Conclusion.** The fixes probably cost a few percent of CPU, and may have raised the p99. These medians lie above the release's range:

| Median | Fixes | Release | Release's range | Runs with the fixes above that range |
|---|--:|--:|--:|--:|
| CPU a message, ms | 2.120 (+4.8%) | 2.023 | 2.000 to 2.078 | 2 |
| p50, ms | 16.98 | 14.49 | 13.61 to 15.70 | 2 |
| p99, ms | 64.32 | 46.27 | 43.62 to 54.75 | 3 |
| Max, ms | 322.56 | 186.50 | 182.14 to 239.36 | 2 |
| Late messages | 165 | 0 | 0 to 29 | 2 |
| Memory a replica, MiB | 451 (+1.6%) | 444 | 428 to 444 | 2 |
| Allocated a message, bytes | 10,096 (+2.7%) | 9,835 | 9,828 to 9,871 | 2 |

The size of the cost is uncertain. Both undisturbed runs with the fixes overlapped one more planned rebuild of a shard than two of the release's runs did.
Against the release's one run with as many rebuilds, they took 2.0 and 2.9% more CPU, and had a p99 of 59.42 and 64.32 ms against 54.75.
The vCPU wait does not explain that difference: the third run with the fixes had the shortest of all six.
The counts of late messages overlap, and vary too much to show a change. Only the growth of memory and allocation appears in both measurements. No profile was taken, so the cost is not attributed to a fix.

**The figures that these replaced in the manual** were of one run at `99bede0f`, [beside a sync probe](disk-stalls.md#the-change) and not alternated with 0.3.0: a p50 of 15 ms, a p99 of 48, a maximum of 332, 121 late messages (0.01%), no late command, and 1.99 ms of CPU a message.

## At `1d7185e3`

A run took 366 to 402 s.

| Pair | Commit | Late (over 200 ms) | p50, ms | p99, ms | CPU a message, ms | Memory a replica, MiB | Allocated a message, bytes | vCPU wait, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | release | 44,557 | 21.66 | 424.96 | 2.066 | 429 | 9,514 | 1,013 |
| 1 | fixes | 2,444 | 12.74 | 47.52 | 1.912 | 448 | 10,159 | 91 |
| 2 | release | 249 | 13.60 | 43.71 | 1.968 | 430 | 9,842 | 49 |
| 2 | fixes | 10,208 | 13.81 | 198.66 | 1.979 | 437 | 10,112 | 370 |
| 3 | release | 3,926 | 12.81 | 44.90 | 1.899 | 433 | 9,909 | 12 |
| 3 | fixes | 3,855 | 13.76 | 54.62 | 1.998 | 434 | 10,192 | 31 |

Every run completed all 1,039,790 messages, excluded no correct replica, and missed three of the workload's expectations. There was no other violation.
The two runs with the highest p99 had the longest vCPU waits. In every run, the longest sync of a wormhole's log took 471 to 864 ms.

**An earlier measurement** compared an intermediate commit of the fixes in three alternated pairs of `attacks/forge.toml` (one group, 83 messages/s).
A message took 20.8, 21.1 and 19.7 ms of CPU at `ed36de5c`, and 21.1, 20.6 and 20.7 ms with the fixes. That load is too light to show a small cost.

**Conclusion at that commit.** The runs show no difference in CPU, latency or late messages: each median with the fixes lies inside the release's range.
The median CPU a message is 1.979 ms against 1.968 ms (range 1.899 to 2.066), so a cost of a few percent could go unseen. The tail varies too much to exclude a change in p99 or late messages.
Two medians lie above the release's range, as does each of their runs: memory a replica, 437 MiB against 430 (+1.6%, range 429 to 433), and allocation a message, 10,159 bytes against 9,842 (+3.2%, range 9,514 to 9,909).
One lies just below it: 2,010 bytes written a message against 2,035 (range 2,016 to 2,074), though the two commits' ranges overlap.
