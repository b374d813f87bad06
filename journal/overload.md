# Overload: hedges, resends and scattered clients

**Problem.** The first `attack.toml` run had a median of 400 ms, and `peak.toml` completed 904 of
58,000 messages a second. The report's byte count gave it away: at 10,000 messages/s the group sent
30 KB for each 200-byte message, against about 3 KB on paper.

Figures are single runs on 8-core machines with one whole cell and its clients on each, so they show
direction only. Equal runs differ by up to 2 times in latency.

| change | workload | before | after |
| --- | --- | --- | --- |
| skip no rank when more than f look faulty; scale hedge timers with the load, uncapped; delay the resend of large requests | 400 senders, 10,000/s | 305 MB/s sent, p50 312 ms | 60 MB/s, p50 169 ms |
| leave a request to the lane that carries it | the same | p50 169, p99 488 ms | p50 126, p99 270 ms |
| hold the next batch while one is open and commits queue | the same | 66 MB/s, p99 270 ms | 56 MB/s, p99 260 ms: within the noise |
| busy clients share one order | 14 senders, 1,500/s (4 runs before, 3 after) | 13,900 to 17,400 batches, 3.2 to 3.4 ms CPU a message | 4,800 to 6,300 batches, 2.6 to 2.8 ms |

The first row is three changes that were not measured apart.

- **The cliff.** A lane counted as stuck after 62 ms, and a member skipped stuck ranks. Under load every
  lane was stuck, so all 7 members proposed every request, which made every lane slower.
- **Clients scattered.** Each client demotes on its own evidence, and under load 3% of requests were
  hedged, so within seconds the clients of one group preferred all 7 lanes and shared no batches. This
  is the cost that `proposer-rank.md` predicted, and it was larger than expected. `SharedOrder` gives it
  back to attackers in part: a proposer may delay 5 of 8 requests of a busy client by a hedge.
- **Wrong guess: fewer batches would cut the CPU in proportion.** A third of the batches saved a sixth.
  Receiving, applying and answering each request on 7 cold processes is most of the cost.
- **Wrong guess: the host throttles the machine.** 26 busy threads each ran at full speed. But a
  dependent load in an 8 MB array takes 110 to 160 ns, so there is in effect no shared cache.
- **The generator was starved.** Each sandboxed replica is its own scheduling group, so on a saturated
  machine the generator got the share of one replica. Its client threads now run at real-time priority.
- **Suspects were a load.** With reinfection, 88 exclusions in 40 s cost about 7 cores in compilation
  and handshakes. A cell now has a budget for reactive rebuilds.

The last two, with batch spacing, took a shortened `attack.toml` from 63,000 late messages to 18,500 of
153,000 on the 32-core machine. Other work ran beside both, so that is not a clean comparison.

## Peak

`peak.toml` cut to 10 s after a 12 s warm-up, on the 32-core machine, one run each. All four complete
58,000 messages/s once the first rows are in; the question is the queue.

| change | p50 | sent | CPU a message |
| --- | --- | --- | --- |
| heavy requests wait behind a saturated lane | 1,752 ms | 321 MB/s | 0.134 ms |
| the group stream in pages, not one key a message | 319 ms | 312 MB/s | 0.126 ms |
| twice the bytes in flight per lane (removed) | 613 ms | 373 MB/s | 0.125 ms |

About 175 MB/s is needed, and 30% of the batches are still hedges, so duplicates are the next thing to
remove. Each ordering thread and its collector use about three quarters of a core.
[peak-load.md](peak-load.md) continues from here, and replaces the rule for heavy requests.

## Before and after, alternating

Three alternating runs of each commit on a quiet 32-core machine. The changes above were measured
together here.

| workload | figure | `9fda818` | after |
| --- | --- | --- | --- |
| `attack.toml`, 50 s after a 15 s warm-up, rebuild order at 25 s (after = `f482cac`) | late of 153,027 | 120,723; 112,733; 109,921 | 11,729; 7,831; 7,480 |
| | p99, ms | 1,608; 1,014; 980 | 372; 306; 312 |
| | CPU a message, ms | 7.1; 7.2; 7.4 | 7.5; 7.6; 7.8 |
| `peak.toml` at 20,000/s for 10 s (after = `0e1920b`) | p50, ms | 570; 633; 725 | 141; 117; 140 |
| | late of 200,213 | 197,959; 199,523; 200,145 | 25,027; 17,344; 31,897 |
| `one-group.toml`, 30 s (after = `0e1920b`) | p99, ms | 5.6; 9.1; 8.9 | 7.3; 6.4; 6.7: no change |
| | control channel, kB/s | 284 | 337: worse |

## Discards and waves of rebuilds

With direct votes, `attack.toml` had a p99 of 60 to 90 ms between rebuilds and 300 to 700 ms during them. A log
of the disk's counters showed the worst seconds to be those with 170 to 270 ms of discards. The file system is
mounted with `discard`, and its device serves one request at a time. Three changes followed:

- The eraser paces every deletion, not only the truncation of large files.
- A cell starts its unplanned rebuilds up to 0.5 s apart. Ten had started in the same 0.1 s.
- The benchmark's attackers append their reports. Replacing 60 files a second was 50 discards a second, which
  was the harness's load and not the attack's.

Together they cut discards to at most 54 ms a second, and the late messages of a shortened run from 22,341 and
8,389 to 491. They were not measured apart, and these are single runs on a machine whose disk varies by a factor of 3.

Halving the cell log's rounds to 250 a second gave 483 late against 1,466 in one pair of runs, and no clear
change without faults. It also halves a lane that has one batch open, so it is not kept.

## Periodic telemetry on hosts with half the cores

**Problem.** `cell-overload.toml` on 7 hosts of 4 cores had 12% of its commands late. The ordering threads waited for a core about
half of the time. `RequestPacer` cannot help: it spaces requests by about one round trip, and a substation sends 6 messages a second.

**Design.** Members report a load level, and in an overload a group's clients send ordinary messages at the same instants of the cell's
time. Latency alone was rejected as the signal: before the attacks, this overload has the median that 8 cores have when they begin.
The two parts, coalescing and alignment, were not measured apart.

One run each, of 598,565 messages and about 30,000 commands. Every run completed 4,988 messages/s with no rebuild overdue.

| change, on top of the row before | late commands | commands p50 / p99 / max ms | claims p50 / p99 | all, max | CPU ms a message |
| --- | --- | --- | --- | --- | --- |
| none (`8e49017`) | 3,698 | 111 / 537 / 1,321 | 242 / 975 | 1,494 | 3.2 |
| periods of 75 to 600 ms, aiming at a wait of 2 ms a round | 25 | 43 / 106 / 689 | 157 / 682 | 920 | 3.4 |
| 300 or 600 ms, aiming at 0.8 ms; also the steadier `RoundPacer` of `84eede0` | 1 | 33 / 85 / 207 | 321 / 687 | 834 | 2.9 |
| the benchmark's claims and results are urgent, as `GridClient`'s are (kept) | 47 | 46 / 132 / 529 | 95 / 244 | 1,052 | 3.3 |
| rounds up to 40 ms apart after an overload (`experiments/overload/longer-rounds.patch`, on `76b6104`; removed) | 509 | 74 / 226 / 751 | 150 / 431 | 1,335 | 3.3 |

- **The benchmark understated the load.** It sent claims and results as ordinary messages. As urgent ones they triple the requests
  that cannot wait, to 750 a second.
- **What is left.** With the longest period, two slow hosts still wait 30 to 60 ms a round for the attacks' first 30 s, and their
  votes are needed wherever two others are hostile. The late commands were not traced, since the trace keeps the slowest
  messages, which are now all held telemetry. The fourth run also failed on one silent attacker that reported no action for 5.05 s.
- **Wrong guess: a wait of 2 ms on the median host is healthy.** The hosts' waits differ by a factor of 10, and the sixth fastest decides.
- **A correct member was excluded as silent** while the first run loaded its state. A member whose own host is saturated now
  uses the long timeout.
- **In these runs, loading the state began the periodic sending.** Without that, commands are late for an overload's first 15 s, and
  for longer if only 3 hosts are saturated. `OverloadScenarioTest` covers a start under telemetry alone: there the commands' mean falls from 108 to 20 ms.
- **The last row is confounded.** Its median was 100 ms before the attacks and 240 after, not 290, so probably only some groups had
  begun to send periodically. Those that begin first lower the waits, and the others then never reach the threshold. A threshold
  of 5 ms, or one level for all replicas of a host, is the next thing to try.
- **Rejected: begin at 3 reports, or on a client's own latency.** Two hostile members and one slow host would meet the first.
  The second would leave single clients of a busy cell sending periodically after a storm.

**Removed again.** On hosts of 8 cores, 10 of 60 groups held their telemetry for up to 600 ms through a whole run at ordinary load.
Presumably the cold start or the loading began the periodic sending, and a paced cell never fell below the wait that ends it. A mode that
can make every message of a healthy cell late is worse than late commands in an undersized one. `274bd6f` and `76b6104` have the
design. It needs a signal that does not depend on the mode itself, such as the offered rate against the host's cores. The long
timeout on a saturated host stays.

## Leads not followed

- The 7 wormholes make about a quarter of the shared disk's syncs.
- A joiner fetches each batch since its checkpoint in a frame of its own, about 700 for a rebuild.

The onset of a burst is in [burst-onset.md](burst-onset.md).
