# What a rebuild costs, and warm successors

**Problem.** The late messages of `cell.toml` began with its first reactive rebuilds, and we guessed that cold successors caused them.
**That guess was wrong.** Beside 2 attackers and a new member, 4 warm members remain. Every message then needs all 4, so it waits for each pause of any of them.

All figures are single runs with JDK 25, on a virtual machine of 32 cores beside other work. Options were compared between the slots of one running shard of
160 substations at 1,200 messages/s, as `experiments/short-path/compare-options` does. Only figures of one series compare.

## The trace

`cell.toml` cut to 30 s after a warm-up of 30 s, with 2 MiB a group, no burst, and 11 rebuilds of shards:

- A rebuild's slowest messages, at 60 to 110 ms, came with the view that removed the member. Most admissions were not visible.
- **Young collections** paused a replica for 23 ms at the median, 56 at the 90th percentile and 116 at most, 7 times a second in the cell.
- **Deoptimization.** C2 omits branches that have not run. An attack or a view takes one at all members at once: 9,000 traps in the 30 s.
- **Starting JVMs had the higher priority.** A joiner got its transfer's shares at once. While 4 shards started one, a member waited 110 ms for a core.
- All clients dialed a vacant slot's joiner in the same millisecond. Members read a joiner's batches from the disk on their ordering thread,
  once those were 4 MiB old. Both were found in the code, and their effects were not measured alone.

| that run | p50 / p99 / slowest, ms | p99 in rebuilds / outside | traps |
| --- | --- | --- | --- |
| before | 15 / 91 / 183 | 95 / 90 | 9,000 |
| no traps, the warm-up, and a small young generation in 6 slots; also that day's changes to the rounds | 16 / 53 / 118 | 54 / 53 | 600 |

In the first run the generator's JVM had a raised CPU weight by mistake, so these two overstate the gain.

## The collector

| series | variant | pause: median / 90th percentile, ms | collector's CPU in 80 s, s | ordering thread's |
| --- | --- | --- | --- | --- |
| 1 | G1, 128 MiB young, no survivor copy, pre-touched | 16 / 29 | 1.2 | 15.7 |
| 1 | the same with 48 MiB | 9 / 14 | 1.5 | 15.4 |
| 1 | Shenandoah | under 1 / 4 | 8 | 16.9 |
| 1 | generational Shenandoah | under 1 / 4 | 6 | 16.5 |
| 1 | ZGC, which got no huge pages here | under 1 / 10 | 2.1 | 17.8 |
| 2 | G1, 24 MiB, no survivor copy | 13 / 19 | 1.5 | 14.4 |
| 2 | the same without refinement threads | 12 / 23 | 1.4 | 14.4 |
| 2 | 48 MiB | 16 / 23 | 1.0 | 14.5 |
| 2 | 24 MiB with `AlwaysPreTouch` | 5.5 / 12 | 0.8 | 14.3 |
| 3 | 24 MiB | 6.7 / 15 | 1.2 | 12.3 |
| 3 | with `AlwaysPreTouch` | 3.9 / 13 | 2.1 | 12.3 |
| 3 | with `HeapToucher`, in 2 slots | 4.1 / 8 and 17 | 1.1, and 0.6 for touching | 12.5 |
| 3 | the same with 2 threads in place of 4 | 6.0 / 10 | 0.9 | 12.5 |
| 3 | `HeapToucher`, 4 threads and 48 MiB (chosen) | 5.2 / 23, and half as many | 0.9 | 12.4 |

24 MiB were in use briefly. On a busy host a pause also waits for cores: at 10,000 messages/s they still took 18 ms, and 3% of the time.
About half of a pause was page faults. `AlwaysPreTouch` also touches each expansion inside a pause ([shards.md](shards.md)), so `HeapToucher` touches only the initial heap.
ZGC is the better collector where CPU time does not matter: it cost 14% more. Compact object headers are on, and were not measured alone, since all slots share one AOT cache.

## The compiler

A start costs about 11 s of CPU: 4.5 for C2, 1.9 for C1, 1.9 for the state of 96 MiB, 0.7 for handshakes and 1.8 more in the ordering thread. In a full `cell.toml`
that is 0.2 ms a message, and under the default schedule about 0.07. **No option lowered the sum much.** About 1,500 methods are hot, and what C2 saves, slower code spends.
Seconds of CPU in a replica's first 80 s:

| series | variant | ordering | C1 | C2 | traps |
| --- | --- | --- | --- | --- | --- |
| 1 | as before (2 slots) | 14.3, 13.7 | 1.7 | 4.1, 4.5 | |
| 1 | AOT profiles of a longer training at tier 3 | 14.6 | 1.5 | 4.5 | |
| 1 | the same, compiled eagerly | 13.9 | 1.6 | 4.5 | |
| 1 | C1 alone | 16.6 | 1.3 | | |
| 2 | as before | 15.6 | 1.9 | 5.2 | 495 |
| 2 | with the warm-up | 15.6 | 2.1 | 5.2 | 412 |
| 2 | AOT profiles of tier 2, and profiling after 32,768 calls | 15.6 | 1.9 | 4.6 | 324 |
| 2 | the same without traps | 15.7 | 1.7 | 4.4 | 23 |
| 3 | no traps, no AOT profiles (chosen) | 14.4 | 1.9 | 5.3 | |
| 3 | C2 after 10,000 calls in place of 1,500 | 15.6 | 1.7 | 3.9 | |
| 3 | after 40,000 | 18.9 | 1.8 | 2.8 | |

- **The cached profiles stay off,** against the design. They gained 0.6 s at best, and nothing in the cell. JDK 25's cache holds no machine code. We did not try a training
  that reaches C2, which would add about 10 s to each cache.
- C1 alone is cheaper for the first 2 to 3 minutes, and a replica lives for 20.
- A scheduler slice of 0.3 or 1 ms for the ordering thread cut its waits for a core from 81 to 71 and 66 ms a second. That is too little for another privileged task of the host.

## The warm-up

`SyntheticShard` runs 4 real cores and 16 clients on one thread, in virtual time. The sandbox denies Unix sockets, so the cache's training run could not serve.
It takes 0.2 to 0.7 s of CPU and 0.5 to 1.3 s, which is usually less than the replay. **Its gain was too small to measure.** In 4 rebuilds with it and 4 without, at 2,000 messages/s, the ordering
thread took 113 and 110 ms of CPU in the first 0.25 s after the admission, and 376 and 384 ms in the first second. The AOT cache has already linked the classes, and a busy shard passes C1's
threshold in 0.1 s. **So it was removed;** commit `58adcc4a` still has it. JDK 17, which has no such cache, was not measured.

## A starting replica's share

A joiner gets a quarter of a share for 5 s, and then its transfer's shares. It is not throttled if its shard has fewer than 6 members. The host polls every 100 ms meanwhile,
because the next rebuild may start at the admission, and then the quorum needs the new member. This was not measured alone.

## A returning host: still missed

A cell at 10,000 messages/s for 35 s, in which a host is down for 6 s, and later a wormhole for 1 s. Each time, 5 shards change their views together, and all members told all
clients in one round. `PacedBroadcast` now spreads that. The second run has it, `HeapToucher` and the young generation of 48 MiB. The first also had a thread that sampled stacks.

| slowest message, ms | before | after |
| --- | --- | --- |
| at the views that remove the dead host | 306 | 163 |
| while the host's 5 replicas start | 356 | 164 |
| while the wormhole's 5 replicas start | 262 | **517** |
| late, of 354,509 | 893 | **3,460** |

Nearly all of the 3,460 were sent within 0.6 s of a view that named a joiner, in all shards, while the cell and its generator took 29 of the 32 cores. That run also had a
log sync of 330 ms, and a wormhole's timer that was 155 ms late. We did not establish whether these caused the delay. The next thing to try is starting a host's replicas
one after another, and only the first with a warm-up.
