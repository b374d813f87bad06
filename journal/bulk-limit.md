# One limit for the bulk traffic of a shard

**Problem.** `storm.toml` and `containment.toml` had late messages, and the slowest fell into the first 2 s of the clients' attack. Their traces showed up to 500 ms between commit and apply.

All figures are single runs of shortened workloads, on 32 cores that other work shared. `storm.toml` ran for 32 s with its whole burst. **The noise is as large as most differences.**
Ordering threads waited for a core 30% of the time even while 9 cores were idle. The kernel's command line has `sched_vcpu_pack=15`, which is the likely reason.

## Causes

| cause | change |
| --- | --- |
| The hostile clients ran in the generator's JVM. They took 2 cores and their collector up to 2, at real-time priority. | They run in JVMs of their own, as the expensive ones do. They sent 876,000 frames, against 923,000. |
| Limits were for each client and member. 6 clients with a burst of 3.2 MB through 7 members can put 134 MB into proposals. | `BulkLimiter`: a small reserved rate for each client, and one shared rate beyond it. |
| Work is priced after applying, and 30 sessions had 120 requests admitted by then. | A client's sessions together get about one window. |
| A correct successor took 13 s to join, and was then excluded for flooding. By the code, fetches beyond its budget counted as useless frames. | A joiner's link is read at the budget's rate. |

Shrinking each client's burst was rejected on paper: a paced client never exceeds its limit, so it would escape the penalty and keep 8 MiB/s.

## Results

| `storm.toml` | late of 232,800 | slowest at the attack's start, ms | slowest in the burst | stolen cores |
| --- | --- | --- | --- | --- |
| before | 2,002 | 500 | 337 | 0.7 |
| own JVMs, and rounds that follow commits | 805 | 762 | 254 | 0.1 |
| with the limits, and a young generation of 32 MiB | 940 | 454 | 385 | 0.4 |
| another machine, without the limits | 11,498 | 443 | 510 | 4.0 |
| the same with the limits and the row cache | 304 | 91 | 309 | 0.8 |

In `containment.toml`, late messages spent a mean of 302 ms in applying before, and 5 ms afterwards. The slowest at the attack's start fell from 1,034 to 543 ms. That run still had
1,028 late messages against 301, in all groups at once and with the generator itself up to 470 ms late. Its expensive clients were idle for 9 s, which the benchmark reports as an ineffective fault. The guess is the
debt from each member's window, so a client with expensive work now gets one request at a time.

With that rule, on a quieter machine, 34 of 44,855 messages were late, and the slowest at the attack's start took 129 ms. The late ones spent a mean of 120 ms in the tally, which includes the flush of the one disk that
all 7 hosts and their attackers share. One group's expensive clients were still idle for 5.009 s, against the benchmark's limit of 5.

## One group beside the others

One shard of 4 groups at 83 messages/s each, with a rebuild every 15 s, for 25 s on tmpfs. Only group 0 is affected. `GroupIsolationScenarioTest` covers a full state and a hanging application, which were not measured with processes.

| group 0 has | late in the other groups | their slowest, ms |
| --- | --- | --- |
| 30 times its rate, and 3 hostile clients | 0 of 6,155 | at most 22 |
| 3 expensive clients | 0 of 6,155 | 148 |

Not built: the same limit on what a hostile proposer carries for its accomplices, which still has each client's burst.

## The collector

Young pauses had a median of 21 ms and a maximum of 183 in `storm.toml`, and a shard's members collected within the same 20 ms. One run with other options in each slot, on a saturated machine:

| options | pause, median / p90, ms | collector + ordering, CPU ms a second for 5 replicas |
| --- | --- | --- |
| 128 MiB young, 4 threads, pre-touched | 37 / 90 | 35 + 700 |
| the same with no survivor space, not pre-touched | 37 / 119 | 35 + 735 |
| 32 MiB, no survivor space, 2 threads, pre-touched | 10 / 35 | 45 + 724 |
| the same with 1 thread | 13 / 45 | 31 + 680 |
| ZGC | not logged | 30 + 819 |
