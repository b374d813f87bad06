# Reads that miss the caches

**Problem.** At 4 GiB a group, about 95% of the reads of records miss the page cache. The prediction of a call's reads ended at its first write, so each overwrite read its data row on the ordering thread: 0.70 blocking reads a message.

| one store of 12 groups, 1,000 messages/s, 4 cores, one run each | thread busy | p99, ms | over 200 ms |
| --- | --- | --- | --- |
| reads of 0.5 ms | 48% | 25 | 0 |
| 1 ms | 83% | 43 | 0 |
| 1.5 ms | 97% | 1,986 | 89% |
| 2 ms, with the prediction continued after a write | 1% | 33 | 0 |
| 5 ms, the same, with the 8 workers that 4 cores had | 1% | 3,911 | 98% |

So the prediction alone fixes the grid's records, up to the number of workers. It cannot find a key that depends on a stored value, and one such call stopped every group of the shard.

## Options

| option | result |
| --- | --- |
| A thread for each group | Every structure that applying touches is the ordering thread's. |
| Continuations | Java 17 has none. |
| Predict on the real state until nothing misses, then call | Every cold call runs at least twice, and the real call can still miss after an eviction. |
| **Unwind the call at a miss, load, and repeat** | Chosen. A call's effects are buffered anyway. The prediction stays, to overlap the reads. |

A repeated call must change and cost nothing before it completes, or replicas with different caches would diverge. Three places needed care:

- An application can catch the exception. The transaction then refuses every further access.
- `sendEvent` drops expired events from a full outbox, and pays for reading them. It now loads them first, and the rest of that call reads normally.
- The cache may be smaller than what a call reads, so the loaded blocks are pinned until it completes.

## What failed

- **Loading the usage rows after the call** repeated calls that had completed, and the simulator's checker saw them twice. They are now read at the call's first growth.
- **Sharing the store's workers.** A scenario that stalls the checkpoint's writes then stalled all messages. Reads have their own 64 threads.
- **Never reading inline.** The simulator's reads cost nothing, like hits of the page cache, and the extra wake-ups alone made 2 of 16 overloaded cells elect a coordinator. Java 17 has no `RWF_NOWAIT`, so the store
  times its reads: after one of over 250 µs, the group's next 1,024 run in the background. A mostly cached state can therefore block the thread once in 1,024 reads, and a call makes at most 32 reads inline.
- **Yielding for an acknowledgement in a verified application's queue.** A yield there discards the worker's results and cache.

## What still waits

Reads outside a call cannot be repeated, and are rare: a client's session record at its first request, a stored reply for a retry, a stream's header, a view's direct call, the replacement of a call that a worker has rejected,
and acknowledgements in a verified application's queue. Trimming a stream reads ahead, and deletes a page without reading it.
