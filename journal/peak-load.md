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

## After the redesign of the ordering

`peak.toml` had late messages again, and its console, which now follows the group stream, received a fifth of the 1.75 million events.
Single runs of 10 or 12 s on a quiet 32-core machine; rows 2 and 3 are from one such machine, and rows 4 to 6 from another.

| variant | p50 / p99, ms | late | events received |
| --- | --- | --- | --- |
| the release, without a follower | 51 / 107 | 0 | |
| `37840ce`, with a profiler | 87 / 151 | 77 | 21% |
| with several pages for a subscriber in each round | 116 / 197 | 4,680 | 36% |
| `10c78f6` without round pacing, and one position frame for many gaps | 61 / 125 | 82 | 33% |
| and a node cache of 64 MiB in place of 8; a sync took 216 ms | 60 / 333 | 25,984 | 45% |
| and several pages in each round | 56 / 115 | 0 | all |

- **A subscriber got one page of 16 KiB in each round**, while a round appended about four. It now gets twice the stream's growth.
- Eviction leaves thousands of short gaps for a follower that is behind. The client stated its position after each, and a member reads only 400 frames
  a second from a client. It now waits 100 ms. That change's own gain was not measured.
- **[Round pacing](round-pacing.md) applied to a thread that used two thirds of a core**, with 20 cores idle. We infer that a round of 15 ms collects enough
  preemptions to look like a shortage. A thread that runs more than half of the time is no longer paced.
- Reading nodes was 6% of the ordering thread's CPU. The larger cache's own gain in latency is not established.

The ordering thread's CPU is now 25% writing to sockets, 28% applying, 22% reading, and 7% checking signatures, which no longer has a spare thread.

**The last row did not repeat.** With the committed code, in which pacing is conditional, [all three runs had late messages](figures-before-0.4.0.md#one-group),
and the follower received 30, 100 and 85% of the events. In the two quiet pairs the longest sync was 81 and 94 ms, against the release's 9 and 16. Not yet tested:
whether the retained stream's larger checkpoints cause those, and whether pacing still engages. At 90,000 messages/s the ordering threads used 74% of a
core; that run's latency was not recorded.

## With shards and the LSM store

`peak.toml` had a median of 100 ms while its ordering threads looked only 78% busy. On a shared machine they ran 63% of the time and waited for a core for 30%, so they were saturated.
The clients' pacing then doubles the round trip. Shares of the thread's profile:

| cost | share | change |
| --- | --- | --- |
| Reading a point from the runs. The stream makes a checkpoint due more than once a second, which empties the memtable. These reads also start the prefetcher. | 11% | `RowCache` |
| Encoding and decoding numbers byte by byte | 4% | no loops |
| Releasing a checkpoint's batches at once | 3% | done in steps |

The first `RowCache` took every small write. It now takes only rows that were just read, since events would evict the others.

A run of 12 s without `RowCache` had 341 late messages, a median of 73 ms and a p99 of 148. A run of 15 s with it had **none of 869,264**, 64 and 127, and the slowest took 191 ms. The first lost 0.3 cores to other guests and the second none, so
the cache's own gain is not established. A third run, with the first cache, lost 9.8 cores and fell 10 s behind. A fourth, beside other work, had 1,654 late messages.
