# Peak load

**Problem.** `peak.toml` (one group, 400 senders, 58,000 messages/s) had a median of 0.3 to 6 s, and sent
370 MB/s where 175 is needed. Counters per replica and second showed more duplicate requests than new ones.

Unless a row says otherwise, figures are single 15 s runs on a 32-core machine that also ran builds, with
a profiler attached. Equal runs differ by up to 30% in the median, so only large steps are evidence.

| change, each on top of the one above | p50 | late | sent | collection, all 7 |
| --- | --- | --- | --- | --- |
| before | 3,594 ms | all | 372 MB/s | 1.21 cores |
| hedge wait from the pool; pacing; sessions and stream tails written back | 3,234 | 98% | 351 | 1.24 |
| a link reads and writes up to 2 large frames a round; later resends and retransmissions | 231 | 63% | 179 | 1.29 |
| signatures on a spare thread; no wake-up for a paced message; 128 MiB young generation | 123 | 12% | 184 | 0.75 |
| the memtable in arrays; a checkpoint at 12 MiB in place of 8 | 70 | 0.5% | 191 | 0.28 |

## The collapse was in the transport

We expected hedges to be the cause. Alone, the new hedge wait changed nothing at 20,000/s on 8 cores
(p50 104 to 178 ms in 5 runs, against 101 to 157 in 6), and the first version of pacing made it worse
(89 to 957): its baseline had been measured under load, so it kept several requests in flight.

The event loop read 68 KiB from each link in a round. The proposer's link carries as much as 400 client
links together, so once a round took 10 ms it fell behind. Members then saw commits before proposals,
fetched each batch from 3 to 6 peers, and hedged what they had not yet read, all of which lengthened the
rounds. At 30,000/s on 8 cores that row took the median from 3,197 to 146 ms.

## One rule for the hedge wait

There were three rules for load in bytes: a wait for each of the client's pending bytes, 100 ms behind a
lane that had sent a large batch, and 1 s for a bulk client. Now a rank gets the time that the member's own
pool would take to serve the request. Clients are served in turn, so another client counts for at most the
request's own client's bytes, and a hostile client adds about 0.25 ms to a small request's wait. The
proposer has no influence on it, except that delaying requests fills the pool: by 2% of the delay at 83/s.

| attack on 8 cores, one run each, before direct votes | p99 before | p99 after |
| --- | --- | --- |
| slow | 25.8 ms | 26.7 ms |
| censor | 21.4 | 17.1 |
| silent | 22.0 | 23.3 |
| hostile client | 22.1, 2 late | 29.0, 4 late |

The cost: at peak load a turn is about 160 ms, so a proposer that stalls there makes messages late.
Cutting the turn to 25 ms once the lane falls silent tripled the hedges, and showed no gain above the noise.

## Pacing in place of a window

A request costs each replica about 75 µs, mostly in the kernel and TLS, and a message about 4 µs. With one
request in flight per client, latency falls until the replicas are saturated, and a pause drains slowly.
`RequestPacer` adds up to 30 ms to the round trip. It allows a burst of 3, so a substation that sends 6
messages a second is no longer held behind its previous one. A headroom of 55 ms, and batches spaced by
4 ms in place of 30, each made no difference above the noise.

## Execution and collection

- Every request wrote its reply and its session to the store, and every entry a stream's page and extent.
  They now stay in memory until a checkpoint, so a point update costs the store one read and one write.
- All writes counted toward the next checkpoint, so there were about 3 a second, and each emptied the
  node cache. The trigger now counts live bytes, and 32 MiB of requests bound the replay.
- **Wrong guess: a hash index over the sorted memtable.** It made five objects of each row, and young
  collections of 25 ms. On this machine each object that the collector visits is a cache miss. Rows packed
  into arrays, sorted only for a scan of their section, brought those to 10 ms.

## The JVM

What remained were full collections of the proposer, 60 to 100 ms each, on a thread that was 90% busy.
Three alternating 20 s runs on a quiet 32-core machine, at `19694da`:

| young generation | p50, ms | late of 1,159,849 |
| --- | --- | --- |
| up to 32 MiB | 93, 79, 71 | 19,308; 35,329; 8,297 |
| up to 128 MiB | 70, 70, 68 | 10,400; 367; 4,609 |

In single runs on a busy host, C2 took the median from 93 to 58 ms, and the parallel collector took the
late messages from 74,020 to 443. Then, with C2, single runs beside builds:

| collector | p50 | p99 | max | late | PSS |
| --- | --- | --- | --- | --- | --- |
| parallel, 30 s (`1aef02f`) | 67 ms | 135 ms | 222 ms | 206 | 351 MiB |
| G1, 20 s | 61 | 115 | 189 | 0 | 369 |
| G1, 30 s (`60161e2`) | 52 | 102 | 156 | 0 | 375 |
| ZGC, 20 s | 60 | 120 | 251 | 1,742 | 507 |

So few runs cannot separate G1 from ZGC. G1 needs less memory, and neither stops for a full collection. C2 and
G1 cost too much for hundreds of replicas on a host ([jvm-profile.md](jvm-profile.md)): on 8 cores shared by
a whole cell, rebuilds took 8 to 16 s. So `JvmProfile.getSizingFlags` gives them only to groups with at
least 100 substations, on machines with 4 cores for each replica.

## Not tried

- Decoding a proposal from the requests that the pool already holds: 2% of a replica's CPU.
- A cache of values across checkpoints: first reads from the tree are 5%.
- Writing replies on another thread: they are 20%.
