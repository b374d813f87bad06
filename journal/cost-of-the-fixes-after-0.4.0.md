# What the fixes after 0.4.0 cost on the message path

**Method.** `./gridcast bench workloads/cell.toml --out results` ran at the release (`ed36de5c`) and with the fixes (`1d7185e3`), alternated in three pairs, without warm-up runs, on one otherwise idle virtual machine of 32 cores (AMD EPYC).
Fixes after `1d7185e3` are not measured. The machine's host had other tenants. "vCPU wait" is how long the virtual cores waited for real ones, summed over a whole run of 366 to 402 s.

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

**Conclusion.** The runs show no difference in CPU, latency or late messages: each median with the fixes lies inside the release's range.
The median CPU a message is 1.979 ms against 1.968 ms (range 1.899 to 2.066), so a cost of a few percent could go unseen. The tail varies too much to exclude a change in p99 or late messages.
Two medians lie above the release's range, as does each of their runs: memory a replica, 437 MiB against 430 (+1.6%, range 429 to 433), and allocation a message, 10,159 bytes against 9,842 (+3.2%, range 9,514 to 9,909).
One lies just below it: 2,010 bytes written a message against 2,035 (range 2,016 to 2,074), though the two commits' ranges overlap.
