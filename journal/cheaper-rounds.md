# The cost and the pace of a round

**Timers are not what keeps a cell at 3 to 4 times the floor.** Without them its median did not fall, and its CPU rose by a quarter to a half. Beginning a round once all shards have voted gains about a tenth of the median.

## Method

[The experiment](../experiments/round-pacing/README.md) changes the variant of all processes each 1.5 s, within one run. The cell is `cell.toml` for 50 s, without its state, burst and rebuilds: 5 shards and 5,000 messages/s.
All hosts and clients shared a quiet machine of 32 cores and its one disk. Each column is one run, and each figure a median over 4 to 6 phases, so it omits rare stalls.
Times are the p50 until a sender's reply, in ms. Cores are those of the wormholes' threads and the replicas' ordering, I/O and batch log threads; equal variants differ by about 0.3.

## Each change by itself

The rows after the second include the second. Other guests took 1.9 cores from the second cell.

| variant: p50, cores | cell | cell | under attack | disks of 1,000 operations/s | one group |
| --- | --- | --- | --- | --- | --- |
| before | 12.0, 9.2 | 16.6, 9.9 | 13.4, 9.1 | 46, 7.5 | 3.76, 1.08 |
| **direct writes, and an open sync marker** | 12.2, 9.3 | 16.1, 10.0 | 13.4, 9.1 | 43, 7.4 | 3.64, 1.02 |
| the wormhole reads votes at once | 12.7, 9.6 | 15.6, 9.7 | 14.0, 9.3 | 44, 7.3 | 3.69, 1.08 |
| rounds of 4 ms | 11.8, 9.9 | 17.6, 10.9 | 14.0, 10.0 | 42, 7.6 | 3.58, 1.03 |
| **a round begins once all shards have voted** | 10.8, 9.7 | 13.9, 9.9 | 13.2, 9.4 | 45, 7.3 | 3.55, 1.03 |
| rounds at least two syncs apart | 11.8, 8.7 | 16.1, 9.2 | 15.9, 8.7 | 47, 5.6 | 3.64, 1.08 |
| rounds of 2 ms, and no other wait | 12.5, 13.9 | 20.6, 12.5 | 15.4, 13.5 | 44, 9.8 | 3.59, 1.02 |
| no log copy (unsafe) | 11.2, 8.9 | 14.1, 9.3 | 12.8, 8.8 | 41, 7.4 | 3.31, 0.96 |

- **Direct writes** take 6 to 19% off the two writer threads, which is about 1% of a cell. That row also skipped a poll, which was not kept. JDK 17 fails when it frees the temporary buffer of a direct write, so the wormhole uses the store's `DirectFile`.
- **Shorter timers gain nothing.** A busy replica votes once after each commit. A round that begins before the slowest shard has voted makes that shard wait for the next.
- **So a round waits for the shards, and no longer for the rest of its timer.** It takes 4 to 6 ms. That costs 0 to 5% of those cores, against the aim of none.
- **Rounds that follow the disk** save 4 to 24% of the CPU, but raised the p90 from 20 to 23 ms under attack, and from 51 to 63 on slow disks. Latency ranks before CPU, so they were not kept.
- **Syncing the log copy only every 200 ms** would gain at most the last row. A disk that lost its last writes in a power failure would then go unnoticed. Not built.

A second series had another version of the early round, which returned its unused time to the budget. Its p50 fell from 12.3 to 11.1, from 11.5 to 10.9, and under attack from 14.5 to 12.5. But the saved tokens
let rounds begin without a shard: it cost 4 to 11% more cores, and 30% on tmpfs, where the p50 fell from 11.0 to 6.5. The kept version saves no tokens and has the floor of 4 ms. **It was timed only in `RoundPacingTest`,** and the first table's version lacked that floor.

| on top of that version | p50 in those three runs | cores |
| --- | --- | --- |
| a replica begins its write before it applies entries | -0.8, -0.2, -0.3 | +2 to 5% |
| busy clients and I/O threads do not pause | -0.3, -0.6, +0.2 | +4 to 5% |

Neither was kept.

## Where the time goes

Means in ms of the messages from p45 to p55, by `--time-breakdown`. The two cells are of the second series, over all its variants. The group and the shard, with 1,000 messages/s, ran on 9 cores of a shared machine before any change.

| until | one group | a shard | a cell | a cell on tmpfs |
| --- | --- | --- | --- | --- |
| the deciding voter has read it | 1.1 | 3.2 | 4.7 | 3.3 |
| that voter has queued its write and vote | 0.2 | 0.5 | 0.7 | 0.4 |
| the deciding replier has the commit | 2.2 | 2.8 | 4.8 | 2.5 |
| the sender has 3 replies | -0.1 | 1.0 | 0.4 | 0.5 |
| a message | 3.3 | 7.4 | 10.6 | 6.7 |
| the floor | 1.6 | 2.4 | 3.2 | 0.8 |

**What stands in the way of 1.5 times the floor,** which would be 4.8 ms:

1. The way from a queued write to the commit takes that long by itself. The one disk serves 49 syncs a round, and was busy for 87% of the time.
2. Threads wait for a core although 35% of the machine is idle: the ordering threads half as long as they run, and the batch logs' writers twice as long. The probe has real-time priority, which a hostile replica must not have.
   Slices of 0.1 and 0.5 ms for those threads changed neither wait, in one run on a saturated machine.
3. A request waits for half a round on average, and more rounds make the first two worse.

The wormhole's own profile is flat. At 5,000 commits/s the kernel has 42%, SHA-256 without intrinsics 10%, and no other method 2%. The two writers cause 8 of a host's 11 context switches in a round, since a sync on ext4 without a journal sleeps three times.

## One group beside BFT-SMaRt

**The target of 2.5 ms is below the floor's own p99,** which was 3.4 ms on the quiet machine, where a run over all variants had a p50 of 3.6 and a p99 of 6.5.

The peer could not be brought to that machine. So both ran **at the same time** on 9 cores of a machine with a load average near 90, three times for 30 s after 20 s of warm-up, at 83 Poisson arrivals a second.
BFT-SMaRt 2.0 (`681cec8`) had 7 replicas on JDK 25 with the serial collector and 256 MB, `log_to_disk`, `sync_log`, synced checkpoints, no signatures, and 14 clients with requests of 200 bytes.

| | p50 | p99 | CPU, ms a message |
| --- | --- | --- | --- |
| Gridcast at `7595decd` | 4.7; 4.9; 7.2 | 22; 60; 28 | 14.4; 14.2; 15.4 |
| BFT-SMaRt | 7.2; 7.8; 9.4 | 29; 144; 44 | 30.8; 30.8; 31.6 |
| the floor | 1.8; 2.0; 2.8 | 9.7; 45; 15 | |

The p99 is 0.74, 0.42 and 0.63 times the peer's, so half is missed in two runs. The other work sets both tails, and Gridcast's wormholes and clients have real-time priority while the peer has none.
The peer's CPU includes compilation. On a quiet machine its p99 had been 5.0 ms, which Gridcast does not reach.

## A paused coordinator

A coordinator that appends over 150 records a second marks its frames as busy, and then sends one at least every 10 ms. Its followers halve their timeout, less twice their quorum delay and their own recent lateness.
A term's first 2 s have the whole timeout, so this adds at most one election in 2 s. The idle case keeps 50 ms, since more heartbeats would cost it CPU. No rule of safety changes, and the models have no clock.

The longest commit in simulated ms, at 1,000 a second with round trips of up to 2 ms, over 3 seeds:

| pause | before | after |
| --- | --- | --- |
| 26 ms | 31 | 31 |
| 40 ms | 45 | 36 |
| 60 or 100 ms | 56 | 35 to 37 |
| one that ends during the vote | 79 | 50, and under 45 in `FailoverTest` after the next change |

In the last case one host had voted alone and stayed silent, so the others waited a whole exchange for its suspicion. They now wait half of one.

On real processes, one shard with 1,000 messages/s had its coordinator paused 4 times for 300 ms, on a shared machine. There were 4 elections in all, and the slowest message of each pause took 51 to 65 ms.
That is one run, and the earlier code was not run beside it.

## A lost site, and slow disks

**Both targets are missed.** The sites are 2+2+2+1 with round trips of 10 ms, and 30 ms to the clients. The coordinator's site was cut off twice, for 8 s. Each row is one run on one machine.

| run | p50 / p99; the floor's | late | when |
| --- | --- | --- | --- |
| sites, one shard on 9 shared cores, before | 58 / 147; 53 / 65 | 77 of 45,012 | 76 after the first return |
| sites, 5 shards with 2,000 messages/s, second series | 54 / 103; 53 / 65 | 121 of 99,862 | all after the second return |
| disks of 1,000 operations/s, first series | 44 / 80; 31 / 55 | 2 of 249,419 | in one second |
| the same, second series | 45 / 82; 32 / 59 | 6 of 249,419 | in two seconds |

No loss made a message late. After a return, the site's replicas all restart on the cores that the other hosts share here, and the late messages waited 157 to 185 ms for a core. Separate machines were not measured.
On the slow disks, the second run's late messages spent 121 ms between their first vote and the commit; what else used the disks then was not traced.

A longer outage had one more stall, found by reading: the coordinator encoded a snapshot for each returning host on its event loop. Encoding 6.5 MB that way took 15 to 42 ms. It now sends its last snapshot while the records after that are retained.

## The wormhole's size

These changes added 102 lines. Moving out code that a wormhole never runs took back 94: the settings' defaults, and the agent's half of the link's encoding. One method that encodes all commands would save 42 more, but the compiler would no longer find a missing case.
