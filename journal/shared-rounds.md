# The path of a shard's round

**Problem.** `cell.toml` must have no late message, a p99 of 40 ms and 1.8 ms of CPU a message. The sections are in the order of the work, and
[the manual](../docs/performance.md) has the current figures.

All figures are single runs of shortened workloads, on virtual machines of 32 cores with JDK 25. Shortening concentrates the rebuilds and the compilation, so it
overstates the CPU. Other guests took cores from most runs; "wait" is the total time for which the virtual cores waited for real ones.

## Roofline

| part, in ms a message for the cell | floor | measured in 35 s of `cell.toml`, with 7 rebuilds of shards |
| --- | --- | --- |
| 7 ordering threads: one read and one write for each request, TLS, applying | 0.53, at 75 µs with warm caches | 1.13, of which the kernel has 0.37 |
| wormholes | 0.24 | 0.38 |
| writes of the batch log, about 100 µs each | 0.17, at 250 a second in 35 replicas | 0.19 |
| compilation | 0 | 0.42 |
| handshakes, checkpoints, collection and the rest | | 0.28 |

The ordering thread's profile is flat. Its largest item, 15%, is the kernel's release of a lock, presumably in waking the receiver of a write. No Java method has 2%.

## Compiler, collector and writer

Each slot of 5 groups at 1,000 messages/s had other options (`experiments/short-path/compare-options`), with rounds of 4 ms and no faults. Milliseconds of CPU a second for one
replica, after a minute:

| variant | ordering | log writer | compilation by then, s |
| --- | --- | --- | --- |
| C1, G1 | 166 | 31 | 1.3 |
| C2's defaults | 122 | 27 | 10.9 |
| C2 with little inlining | 133 | 27 | 5.0 |
| the same with fewer optimizations and lower thresholds (chosen) | 132 | 28 | 5.1 |
| little inlining, and no uncommon traps | 138 | 28 | 5.0 |
| little inlining, ZGC | 146 | 28 | 6.0 |
| little inlining, and the ordering thread writes the log | 154 | | 4.9 |

- C2 repays its compilation after about 2 minutes. In 35 s of `cell.toml` under attack it cost 2.37 ms a message, and C1 2.40. Small shards keep C1.
- With ZGC the whole process took 216 ms a second, against 186.
- **The writer's thread costs 4% more CPU.** It stays because a slow disk then delays no reply. Its own effect on latency was not measured.
  The core still sees a blocking disk: its operations and its calls to the wormhole pass through one queue, in order. So the simulator's checks of durability apply, though it does not model that thread.
- **Wrong guess: a pre-touched heap suits G1 too.** G1 grew the heap by gigabytes inside a pause; see [shards.md](shards.md).

## The interval

5 groups with the load and attacks of a cell, for 25 s. The latencies follow the wait, so only the CPU compares. 4 ms was chosen.

| interval, ms | CPU, ms a message | p50 / p99, ms | wait, s |
| --- | --- | --- | --- |
| 0 | 3.07 | 30 / 193 | 91 |
| 3 | 2.84 | 26 / 388 | 75 |
| 5 | 2.62 | 20 / 69 | 27 |

## The client's pace

Slow messages had no slow commit and no wait for a core. The first guess was the equivocating proposers, but their shard was no slower than the others. The slow
ones came from the busiest clients: `RequestPacer` took the spaced rounds for queueing. It now leaves a mean latency of up to 19 ms alone.

| `cell.toml`, 35 s | median of group 0 / of the last shard | p99 | late of 187,036 | wait, s |
| --- | --- | --- | --- | --- |
| before | 38 / 25 | 193 | 1,592 | 293 |
| 20 ms more slack at any latency, on C1; it coalesced too little in `BatchingTest` | 29 / 24 | 127 | 249 | 245 |
| no pacing up to 19 ms (chosen), and the log's write queued before the replies | 17 / 15 | 86 | 136 | 58 |
| the same on tmpfs | 12 / 10 | 35 | 0 | 126 |

The waits differ too much to establish a gain in the p99: a run of 100 s before the change, with a wait of 24 s, had a p99 of 65 ms, 9 of 519,595 late, and 2.22 ms a message.

## What was missed with rounds of 4 ms

| workload | result | largest known cause |
| --- | --- | --- |
| `one-group.toml` | p99 7.1 ms; 3.1 on tmpfs | three disk operations in series |
| `peak.toml` | 0.3 and 1.2% late, p50 about 100 ms | not found; the ordering threads are 78% busy |
| `storm.toml` | 671 of 156,225 late, 13 of them commands | waits for cores, beside 12 rebuilds in 40 s |
| `containment.toml` | 131 of 39,890 late, and an ineffective fault | syncs of up to 137 ms, while the attackers use 17 cores |
| `shard-overload.toml` without faults | 146 late commands, the slowest at 330 ms | not traced |

Not built:

- **A successor that warms itself.** In the run of 100 s the p99 was 59 ms outside rebuilds and 65 in all, so the disk came first. A cold cell does have a p99 of 400 ms for some seconds.
- **Segments that are prepared in the background.** A young replica syncs for itself after each 256 KiB, before its votes.
- **Reading consoles' links first, and bounding a round's reading.** Under overload a command still waits for all the telemetry of its rounds.

## Why 0.3.0's median is above 0.2.0's

**The cause was not found.** The guess is that a few percent more CPU lengthen the waits for a core, which the old `RoundPacer` multiplied by 30. `attack.toml` without faults or
rebuilds, for 20 s, in the order of the runs:

| release | pacer | p50, ms | CPU, ms a message | of that, wormholes | stolen cores |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | on | 91 | 5.24 | 0.88 | 10.9 |
| 0.3.0 | on | 70 | 5.10 | 0.94 | 7.6 |
| 0.2.0 | off | 60 | 5.71 | 0.93 | 7.8 |
| 0.3.0 | off | 50 | 5.85 | 1.00 | 5.4 |

The medians follow the stolen cores, so these runs neither repeat the difference nor test the guess. With 6 groups on a busy machine, 0.3.0 took 8.1 and 8.5 ms a message,
against 6.7 and 7.8. The pacer is gone, and no safety measure of 0.3.0 was removed for speed.

## Full workloads

`attack.toml` and `cell-host-failures.toml` ran once each at `aeccaf18`; [the manual](figures-before-0.4.0.md#shards) has the figures. Before shards, `58876d3` had a median of 21 ms,
a p99 of 77 and 6.4 ms of CPU in `attack.toml`, with none late in one run and 394 in another.

The late messages of `cell-host-failures.toml` spent a mean of 142 ms before the deciding voter read them, 50 in the wormholes and 72 on the way back, with 44 ms of waiting for cores.
So the election is no longer the main cause. The next thing to try is the busiest shard, which has 4,000 messages/s.

The alternated runs of `cell.toml` halve the CPU and cut the median to a quarter, but **in the quietest pair shards had more late messages than 0.3.0**: 9,056 against 3,108.
That run's first late messages were at 20 and 25 s, and waited a mean of 265 ms before a voter read them. The run with 619 had its first at 21 s.
The attacks begin at 10 s, so the guess is the first wave of reactive rebuilds, whose successors are cold. [The trace](warm-successors.md) found other causes.

## The trace was wrong

**The stages in the last section are artefacts.** A replica traced at most 100 commits a second, and the benchmark kept the 300 slowest of each log, which were mostly from the warm-up.
A message without a trace counted as network time. In one run none of 12,000 slow messages had one. Commits with one timestamp now share a line, and all lines are kept.

## Rounds that follow the cell log

Each replica had its own timer of 4 ms, and so did the cell log. A commit waited for that timer, and a host's 5 shards asked for 5 flushes at different times.
Now a busy replica's round begins when its commits arrive. `cell.toml` without faults, 13 s after 25 s of warm-up, one run each on a shared machine:

| variant | p50, ms | CPU, ms a message | ordering, cores | log writers | wormholes | clients | disk writes a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| timers of 4 ms | 11.3 | 2.01 | 5.10 | 0.97 | 1.98 | 2.92 | 23,400 |
| following a cell log of 6 ms | 11.2 | 1.89 | 4.78 | 0.79 | 1.74 | 2.93 | 17,300 |
| following one of 4 ms; busy client loops pause for 1 ms | 10.9 | 1.85 | 4.79 | 0.86 | 1.99 | 2.64 | 21,800 |

Both changes were kept. The client's pause helps a replica only on one machine, where a write to a socket also wakes its reader: that was a tenth of the ordering thread.
With one shard, rounds of 6 ms made clients merge more messages, and `StormScenarioTest` showed its switch to proposals 110 ms later. Such a cell keeps 4 ms.

**Not built: direct I/O for the cell log.** A write of 4 KiB and its `fdatasync` take 193 µs of CPU and 680 µs in all. With `O_DIRECT` and a sync of the flush file they take 93 and 490.
That is 0.05 ms a message, for a second path in the trusted code, and part of it exists only on ext4 without a journal.

## A pause of all members at each checkpoint

A thread that sampled the stack of every round over 6 ms found 131 of 192 samples in the release of old batches. At 2,000 messages/s all 7 members paused together for
15 to 86 ms, twice in 10 s. The release now drops 256 batches in a round. In a profile it had been 1.5% of the thread, so a flat profile says nothing about the tail.

## Figures before those changes

`cell.toml` has 60 groups and 1,039,790 messages. Commit `468a3b4e`, with 5 shards, alternated with release 0.3.0 on machine B. Other guests took up to 1.3 cores from the first three runs.

| version | p50 | p99 | max | late | CPU a message |
| --- | --- | --- | --- | --- | --- |
| `468a3b4e` | 22; 15; 15 | 95; 73; 168 | 224; 337; 903 | **22; 619; 9,056** | 2.14; 2.11; 2.14 |
| 0.3.0 | 85; 83; 58 | 349; 268; 164 | 1,935; 1,335; 408 | 67,496; 44,087; 3,108 | 4.40; 4.36; 4.19 |

One run each with 5 shards, on machine A, at commit `aeccaf18`.

| workload | p50 | p99 | max | late | CPU a message | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `attack` | 14 | 64 | 188 | 0 of 327,817 | 3.6 | **fails** its p99 of 10 |
| `cell-host-failures` | 22 | 147 | 500 | 5,997 of 1,647,102, with 213 commands | 1.4 | **fails** |

In these runs a swap left its slot without a voter for at most 65 ms.
