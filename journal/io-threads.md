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

- **Threads.** The loops get their threads when the ordering thread was over 80% busy for 30 ms. They return when the three together were under 60% busy for 500 ms.
  A change registers each socket with another selector. Java cannot nest selectors, and a socket that stays in an idle selector never closes.
- **Bounds.** A link has at most 32 frames, or one largest frame's bytes and one more frame, on their way to the ordering thread. Output counts as the link's queued bytes from the call of `send`, so the existing limits bound it.
- **Hellos.** The multiplexer checks a channel's next frames against the hello's result, and counts forged hellos. So a connection is not read while one of its hellos waits for the ordering thread.
- **Priority.** A round first handles urgent requests with their links' earlier frames, and peers' frames, for up to 4 ms. The others follow in the order of arrival, also for up to 4 ms.
- **Links that the replica dials** stay on the ordering thread. They are at most 12.
- **Handshakes** run at nice 4. HotSpot ignores `Thread.setPriority` on Linux unless `-XX:ThreadPriorityPolicy=1` is set, which replicas already had for the compiler.
  It then calls `setpriority` for that thread alone, and maps `MIN_PRIORITY` to 4 (`os::set_native_priority` in `os_linux.cpp`). Lowering needs no privilege.

In random simulations, half of the incarnations run the cores on threads with seeded stalls of up to 2 ms. The change of threads is not simulated; `ElasticLoopsTest` covers it.

## What failed

- **Answers waited for the poll.** A pong was handed over only after the core's poll. With a disk that blocked for seconds, a member was excluded as silent. The output of a round's frames is now handed over before the poll.
- **The simulator let a thread see the future.** A simulated thread that blocks runs ahead of the scheduler, and an I/O core could take its batch too early. A batch now becomes visible in the event that wakes its consumer.
- **Three scenarios passed only with their exact timing.** One counted batches by a difference of counters, and now counts by digest. One compared medians of 50 samples with a margin of 0.1%, and now pools 200 against a lower limit.
  The third is an [open bug](bugs/slow-proposer-is-not-demoted.md).
