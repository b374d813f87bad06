# I/O threads that run only while the ordering thread is busy

**Problem.** One thread read, decrypted, voted, applied, encrypted and wrote. With 800 clients a shard levelled off at 7,500 requests a second, with that thread running
76% of the time and runnable for 16%. Sockets and TLS were 45% of its time. But sleeping and waking are already a fifth of a replica's CPU time at the ordinary load,
and a permanent I/O thread adds two wake-ups to each round of each replica.

## Design

| part | job |
| --- | --- |
| `IoCore`, two of them | serves the accepted links of half of the keys: demultiplexes, marks urgent requests, and writes bulk frames last, in slices of 256 KiB |
| `IoBridge`, `LinkProxy` | give the replica's core each link under the unchanged contract of `Link`, so the hostile wrappers still see every frame |
| `ElasticLoops` | runs the two event loops on the ordering thread, or on their own threads |

- **Threads.** The loops get their threads when the ordering thread was over 80% busy for 30 ms, and had a core for half of that time. They return when the three together were under 60% busy for 500 ms. [Both conditions now count CPU time more strictly.](cpu-of-a-cell.md#who-waits)
  A change registers each socket with another selector. Java cannot nest selectors, and a socket that stays in an idle selector never closes.
- **Bounds.** A link has at most 32 frames, or one largest frame's bytes and one more frame, on their way to the ordering thread. Output counts as the link's queued bytes from the call of `send`, so the existing limits bound it.
- **Hellos.** The multiplexer checks a channel's next frames against the hello's result, and counts forged hellos. So a connection is not read while one of its hellos waits for the ordering thread.
- **Priority.** A round first handles urgent requests with their links' earlier frames, and peers' frames, for up to 4 ms. The others follow in the order of arrival, also for up to 4 ms.
- **Links that the replica dials** stay on the ordering thread. They are at most 12.
- **Handshakes** run at nice 4. HotSpot ignores `Thread.setPriority` on Linux unless `-XX:ThreadPriorityPolicy=1` is set, which replicas already had for the compiler.
  It then calls `setpriority` for that thread alone, and maps `MIN_PRIORITY` to 4 (`os::set_native_priority` in `os_linux.cpp`). Lowering needs no privilege.

In random simulations, half of the incarnations run the cores on threads with seeded stalls of up to 2 ms. The change of threads is not simulated; `ElasticLoopsTest` covers it.

## Measurements

One shard of 12 groups on 19 of 32 cores that ran nothing else, with its clients on the other 13, on loopback and tmpfs. Both columns are `c610b615`, which has [pages](event-pages.md) and the old backoff;
the first never starts the threads. **One run each.** An avalanche is 32,000 alarms in a second for 30 followers, three times in a run.

| load | on the ordering thread | with I/O threads |
| --- | --- | --- |
| avalanches: slowest alarm, ms | 1,110; 956; 794 | 535; 130; 152 |
| slowest command, ms | 267; 151; 141 | 206; 92; 68 |
| ordering + I/O threads in the busiest second | 92% | 74 to 81% + at most 62% each |
| 800 clients, 8,000 messages/s: p99, ms | 34 | 23 |
| CPU of those threads, cores | 0.72 | 0.41 + 0.38 |
| 14,000/s: p99 / maximum, ms | 99 / 158 | 120 / 215 |
| 20,000/s | 132 / 207 | **488 / 735**, 10.7% late |
| 32,000/s | 147 / 228 | 95 / 156 |

So the threads take 43% of the work from the ordering thread, and add 10% to the total at 8,000 a second. The late step was not traced. Above 8,000 a second telemetry goes into proposals, and the ordering thread stayed near 80% at every rate.

At ordinary loads, with 12 groups and 72 substations **on a crowded machine** (load average 33 to 204), alternating. The figures are for a message, summed over the ordering and I/O threads of 7 replicas.

| variant | 964/s: CPU, µs | sleeps | 82/s: CPU, µs | sleeps | p50, ms |
| --- | --- | --- | --- | --- | --- |
| `165f9e50`, one thread | 966; 853 | 2.2; 3.0 | 6,146; 5,013 | 23; 31 | 3.9; 1.8 |
| `18a98ac7`, threads while busy | 1,055; 1,000; 1,093 | 4.8; 3.7; 3.9 | 6,350; 6,081; 6,235 | 26; 28; 29 | 3.6; 2.6; 2.6 |
| the same with permanent threads | 1,214; 1,381; 1,326 | 13.4; 13.4; 14.2 | 6,549; 7,949; 7,488 | 67; 72; 72 | 4.1; 2.9; 2.2 |

Permanent threads cost a quarter more CPU at 964 a second, and 2.5 to 3.5 times the sleeps. **The chosen design was not free either:** about 15% more than one thread there, and 3 to 24% at 82 a second, in runs whose noise is as large.
Its threads used 4 to 12% of that time at 964 a second, since waits for a core made the ordering thread look busy. The condition on its CPU share was added for that, and is not measured. Repeat this on a quiet machine.

**Not built.** Requests are still decoded and hashed on the ordering thread, since the hostile wrappers and `GroupClients` take bytes. Hashing was under 1% of a replica's time.

## What failed

- **Answers waited for the poll.** A pong was handed over only after the core's poll. With a disk that blocked for seconds, a member was excluded as silent. The output of a round's frames is now handed over before the poll.
- **The simulator let a thread see the future.** A simulated thread that blocks runs ahead of the scheduler, and an I/O core could take its batch too early. A batch now becomes visible in the event that wakes its consumer.
- **Three scenarios passed only with their exact timing.** One counted batches by a difference of counters, and now counts by digest. One compared medians of 50 samples with a margin of 0.1%, and now pools 200 against a lower limit.
  The third is an [open bug](bugs/slow-proposer-is-not-demoted.md).
