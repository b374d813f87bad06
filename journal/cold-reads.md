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

## Rows that are read outside a call

Session records, stored replies, stream headers, the roster and the usage rows are read where nothing can be repeated, and a checkpoint read a block for each reply that it deleted. Making each of those callers repeatable
would have touched admission, voting and checkpoints. Instead the store keeps a complete copy of those small sections, which it loads in the background after a restore, and which also answers that a row is absent.
Its gain was not measured by itself. `ResidentSectionTest` shows that such reads and deletions touch no disk, and that the roots stay equal.

## Reads that start at the admission

A member predicts a request's reads when it admits it, so they overlap with the commit. With reads of 5 ms, slow messages then spent 3.1 ms in applying, and 3.8 in an earlier run; other changes lie between the two.

**What failed.** An application that ends the process at one message did so in the prediction, on every member, before the log had that message. The cell then raised no `crash_loop` alarm, and had no entry to replay past.
An incarnation now predicts early only after 20 s, so the client's retry commits.

## What still waits

A stored reply of over 4 KiB for a retry, a section that has outgrown 2 MiB or is still loading, the scans of the roster and of due timers, a view's direct call, the replacement of a call that a worker has rejected,
and acknowledgements in a verified application's queue. Trimming a stream reads ahead, and deletes a page without reading it.
