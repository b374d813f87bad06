# The CPU time of a message at true size

**Problem.** [At true size](cell-on-separate-machines.md) a host of 8 cores was 70% busy. Cold reads took 1.1 cores with the kernel's workers, and the ordering threads 1.8.
[The earlier profile](cpu-of-a-cell.md) was flat, but its state fitted in memory.

**Three changes were kept. They do nothing for a state that is cached,** so `cell.toml` still misses 1.5 ms.

## The profile

One shard: 12 seeded groups of 1 GiB in 4 sites, 1,000 messages/s, 30% of them overwrites of records, and no faults. Each column is one `perf record -g` of 15 s on a machine with a load average of 60 to 110.
Times are µs a message, summed over 7 replicas.

| threads | `000ff0d9` | with the changes |
| --- | --- | --- |
| `state-reader` | 535 | 297 |
| ordering: predicting reads, and testing their keys | 360 | 172 |
| ordering: the rest | 1,335 | 1,672 |
| batch log | 145 | 228 |
| collector | 140 | 144 |

The second run had more cores, and so more and smaller rounds. That is why the rest and the batch log rose, and why only the first two rows compare.

## The changes

| change | why | gain by itself |
| --- | --- | --- |
| An overwrite passes the old length, from the record's index row. | The store read the data row only to count the quota. | Half of the reads: `state-reader` took 0.23 cores, against 0.45 in one phase without it. |
| A finished prefetch wakes the ordering thread only if an entry waits for it. | Most end before their commit. Each wake-up ended the pause, and began a round. | 1,090 switches a second in place of 1,390, and 5% of the thread, in a run with few reads. |
| A type of operation is not predicted after 32 predictions found all rows cached, until it misses. | One miss paid for predicting 16 keys of any request, so all telemetry ran twice. | Not separated from noise by alternating. The profile's second row includes it and the next paragraph. |

The gains are from variants that alternated every 1.5 s within one run.
**A part of the profile's gain is the instrument's.** The benchmark's [mapping of keys](seeded-state.md) used reflective proxies, whose time counted as the replica's. It is now plain code.

`overwrite` is not in the public `Transaction`, since a wrong length falsifies the quota. It has the price of `put`, so a wrapper or a worker that lacks it gives the same results.
Commands are always predicted. Other types miss unpredicted in at most 1.1% of their calls, by calculation, and the group then waits for one read.

Two smaller changes were not timed in a cell. The host tests a replica's descriptor with one `statx` in place of two, which took 6.5 µs together; `find` would take 4.
And a large block cache is no longer scanned for deleted files, which held its lock for 3 ms a second.

## Together

[Three alternated runs](figures-before-0.5.0.md#cold-reads) of that shard gave 39% less in `state-reader`, and 8% less in the ordering threads. The former's context switches fell from 10.5 to 5.8 a message.
The cores were saturated, so the ordering threads were preempted often, and their own switches fell only from 12.8 to 12.1. The p50 was 265, 216 and 117 ms, against 2,116, 244 and 302. No such runs on a quiet machine exist.

On separate machines, one run of a true-size cell with these changes took 2.26 ms a message, with 0.32 cores a host in `state-reader`. Two earlier runs took 2.7 and 2.8 ms, and 0.56 and 0.61 cores.
That run also had a wider gate and quieter machines, so only the readers' part is attributable.

## Spaced rounds, not built

With [this patch](../experiments/round-pacing/spaced-rounds.patch), a replica that has voted reads nothing, not even commits, until 10 or 16 ms after its round began.
`cell.toml` ran under attack for 48 s, without its burst, on a part of a quiet machine's cores. Each row is one run. The figures are medians of 5 to 10 phases: p50 / p99 in ms, and the ordering threads' cores.

| cores | their wait for a core, over their running time | as it is | 10 ms | 16 ms |
| --- | --- | --- | --- | --- |
| 32 | 0.6 | 12 / 25; 5.9 | 22 / 32; 4.5 | 30 / 47; 3.6 |
| 22 | 1.5 | 16 / 30; 6.2 | 23 / 37; 4.9 | 32 / 48; 4.3 |
| 20 | 2.4 | 20 / 77; 5.8 | 24 / 47; 5.0 | 31 / 52; 4.1 |
| 18 | 2.7 | 23 / 83; 5.6 | 24 / 51; 4.8 | 36 / 74; 4.6 |

So spacing helps the tail only where threads wait twice as long as they run. The fleet's hosts averaged 1.1, and there spacing saved 4 to 7% of a host's CPU and made more messages late.
Spacing only for a second after such a wait is untried.

## What failed

- **Predicting again after a miss, with the same rule.** An entry's first 32 operations are cached by then, so its others were never predicted. Now a miss predicts the whole entry.
- **The changes shifted the simulator's schedules,** and two scenarios failed. The first version also charged each prediction one more key. The old charge is back, and both passed, but **they depend on their seeds.**
  `joinerThatNeedsFourCheckpointIntervalsIsAdmittedUnderLoad` missed its 20 s in 1 of 11 seeds before any of these changes, and in 2 with that charge. `overloadOfAllHostsProvokesNoElection` had an election at 1 of its 16 start times on `ddb9e11e`, with either charge, and none on `be189045`. Without any change, `ddb9e11e` has one at start time 19, outside the test.

## What stands in the way

The ordering thread has two thirds of a replica's time, and no method of ours has over 1.2% of it. TLS and sockets have 16%. The largest leaf, `HashMap.getNode`, suggests misses of the processor's caches, which these machines cannot count.
Rounds of 16 ms save 39% of the thread, so that much belongs to rounds, and removing it costs latency. Even then `cell.toml` would take about 1.8 ms, by calculation.

Not tried: fewer shards, fewer replies, the collector, and a successor's start, whose longest rebuild of 5 s is still untraced. Keeping a prefetched row in place of its block would save about 3%, by the profile.
