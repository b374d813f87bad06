# Where the CPU time of `cell.toml` goes, and who waits for it

**Problem.** [The new paths](figures-of-the-new-paths.md) cost a cell under attack 24% more CPU, and made more messages late. No profile had attributed that.
**No message is late now on a quiet machine. The CPU time has no large cause, is still 18% above that of `165f9e50`, and misses the target of 1.5 ms.**

`experiments/thread-times/measure` prints the tables by thread. Profiles are from `perf record -g`, with frame pointers and a map of the compiled code. Times are µs a message, summed over the cell.

## By thread

`cell.toml` cut to 45 s, on a quiet machine of 32 cores. The commits alternated three times, and other guests took at most 0.3 cores.
[The manual](../docs/performance.md#a-cell-under-attack) has the latencies. They improved, but `165f9e50` was hardly late on this machine either, so these runs say little about a noisy one.

| threads | `165f9e50` | `4fc5ac60` | why it rose |
| --- | --- | --- | --- |
| ordering | 1,068; 1,044; 1,071 | 1,179; 1,208; 1,285 | see below |
| batch log, without successors | 144; 143; 149 | 219; 221; 229 | each replica now syncs its own log, where the wormhole's flush served all |
| C2 | 205; 208; 210 | 217; 221; 225 | |
| C1 | 74; 77; 78 | 98; 102; 108 | the [warm start](warm-start.md) |
| collector, state, handshakes and others | 254; 243; 252 | 300; 309; 326 | |
| wormholes | 356; 356; 360 | 403; 418; 436 | a thread for each of two files |
| **the benchmark's total** | **2,134; 2,097; 2,138** | **2,455; 2,515; 2,647** | |
| the clients' threads, not in that total | 389; 402; 395 | 391; 395; 418 | |

Sockets, TLS, the store, the application and the rounds' system calls add up to a floor of 580. Successors are 17 to 18% of the total, and nearly half of their time is compilation.
The longest rebuild rose from 3 to 5 s. The warm start may be the cause, which was not traced.

## By stage

One run of `5cfe2e09` with `--time-breakdown`: 60 s with 1 MiB a group, on **18 cores beside other work**. It had 4,674 late of 340,769, and the floor probe had 2 of 1,215. Means in ms:

| until | limit | p45 to p55 | p90 to p99 | slowest 1% |
| --- | --- | --- | --- | --- |
| the deciding voter has read it | 0.1 | 8.9 | 37.1 | 143.7 |
| that voter has queued its write and vote | 0.0 | 2.1 | 7.6 | 31.8 |
| the deciding replier has the commit | 2.4 | 7.2 | 20.5 | 88.4 |
| it has fetched and applied the message | 0.0 | 2.2 | 9.4 | 22.4 |
| the sender has 3 replies | 0.1 | -0.9 | 1.5 | 7.8 |
| a message | 2.5 | 19.5 | 76.2 | 294.2 |

| phase | half done | 90% | the last |
| --- | --- | --- | --- |
| a message, ms | 20.5 | 60.5 | 797 |
| a command until its substation may act, ms | 21.0 | 58.0 | 571 |
| a reactive rebuild, s | 7.2 | 10.3 | 10.3 |

The cores spent 61% computing, 32% in the kernel, 4% waiting for the disk and 3% idle. The ordering threads waited for a core 3.3 times as long as they ran.
Of the slowest 101, 23 were sent in the attacks' first 2 s, and 78 in seconds 38 to 40, around the start of the burst. The cause of the latter was not traced.

## The ordering thread

`a9a1bfa9`, the whole cell on 18 cores beside other work, 46,000 samples. It took 112 µs for a message in each replica, 27% of that in the kernel.

| work | % |
| --- | --- |
| applying, with sessions and replies; of it, the application | 24; 8 |
| TLS, with the native cipher | 13 |
| writing sockets | 12 |
| decoding and admitting requests; of it, decoding and hashing | 9; 2 |
| reading sockets, and `epoll` | 7 |
| dispatching, prefetching and releasing entries | 5 |
| voting and proposing | 5 |
| pages of events | 4 |
| the rest, none above 2 | 21 |

No method of ours has over 1.2% by itself, and the largest leaf is `HashMap.getNode`. A replica has about 170 rounds a second, each with 7 messages and cold caches.
One shard without faults cost 13% more than at `165f9e50`. The cipher, whose code did not change, rose as much. The new parts are small: the I/O cores' queues 2%, the point list's row 1.3%, early prefetching 0.8%, and the load meter 0.8%.

**Not built:** decoding and hashing on the I/O threads. It would move 2% of a thread, and save nothing.

## Compiler options, again

Slots of one run, on 9 cores. The figures are a slot's threads in seconds 25 to 45.

| options | ordering | C2 |
| --- | --- | --- |
| as they are | 109 | 41 |
| with traps | 105 | 53 |
| with traps, and no profile of branches | 105 | 45 |
| the same with escape analysis | 104 | 53 |
| with traps, escape analysis and more inlining | 103 | 192 |

A trap limit of 0 also disables C2's intrinsic for `Unsafe.allocateInstance`, so each capturing lambda calls into the JVM: 2.8% of the thread. Traps would regain that, but they [deoptimize all members at once](warm-successors.md), so they stay off.
A segmented code cache changed nothing.

## Who waits

The late messages were in the attacks' first 2 s and in the burst. Most of the slowest belonged to the shard with 40% of the load, whose ordering threads waited up to 400 ms for a core. One shard alone, under the same flood, had none late.

- **The I/O threads never ended on a saturated host.** Waits for a core counted as utilization, and they took 73 to 438 µs. They now start at 70% of a core's CPU time, and end when all three threads together get under 60%. In later runs they took under 15.
- **CPU shares follow a shard's load again,** up to 3 times the mean. [Removing that](shard-placement.md#limits-and-cpu-shares) assumed that a share exceeds what an ordering thread needs. But the replica's other threads divide it.
- **C2 runs at nice 19.**

A script changed the variants every 3 s within one run of the attacked cell, on 18 cores that were 89% busy. The attacks' first 3 s are omitted. Each variant has 18 seconds, so the differences are weak evidence.

| variant | the seconds' p99, ms: median | geometric mean | late |
| --- | --- | --- | --- |
| as before | 37 | 51 | 174 |
| 3 shares for the busiest shard | 39 | 45 | 7 |
| C2 at nice 19, and state and handshake threads at 10 | 37 | 42 | 17 |
| slices of 0.4 ms for ordering, batch log and collector (not built) | 39 | 54 | 16 |
| all three | 38 | 38 | 0 |

The state and handshake threads keep their priority, since reads, checkpoints and rebuilds wait for them.

## What stands in the way

1. Fewer rounds or fewer shards are the only large savings, and they cost latency or containment.
2. Five replies in place of seven would save about 6% of the ordering threads, by calculation.
3. A young collection copies about 2 KB a message, and on a saturated host pauses for tens of milliseconds. A shard with only 4 correct members waits for each. Tables of digests without objects would shorten it.
