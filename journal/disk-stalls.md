# The disk's share of the tail

**Problem.** Four full runs of `cell.toml` had 0, 0, 1,803 and 1,038 late messages, a p99 of 47 to 68 ms, and log syncs of up to 454 ms.

## The control

`cell.toml` cut to 55 s after 20 s of warm-up, with its burst and 13 rebuilds of shards. One run each, in this order, on an otherwise idle virtual machine of 32 cores.
`experiments/disk-stalls/sample-stalls` ran beside each.

| variant | p50 / p99 / max, ms | late of 315,859 | longest log sync, ms | stolen cores |
| --- | --- | --- | --- | --- |
| `58adcc4a` | 18 / 74 / 154 | 0 | 63 | 0.1 |
| the generator's collector at ordinary priority | 19 / 77 / 206 | 1 | 57 | 0.1 |
| no process on the CPU that completes disk requests | 18 / 77 / 194 | 0 | 56 | 0.3 |
| both | 26 / 104 / 223 | 23 | 56 | 0.8 |
| **`58adcc4a` on tmpfs** | **12 / 21 / 54** | 0 | 10 | 0.1 |
| the second variant again | 22 / 91 / 165 | 0 | 78 | 0.5 |

**The one disk that 7 hosts share causes about 70% of the p99.** The first guess, that the generator's real-time collector starves the kernel's disk worker, gained nothing.
None of these runs had a sync of hundreds of milliseconds, so they do not explain those.

## The block trace

`perf record -a` of `block_bio_queue`, `block_rq_issue` and `block_rq_complete`, for 21 s of a still shorter run on a shared machine. No request took over 26 ms.
Small requests wait behind large ones, and a commit needs several in series.

| second | discarded, MiB | written, MiB | read, MiB | flushes | mean write, ms |
| --- | --- | --- | --- | --- | --- |
| quiet | 73 | 131 | 152 | 4,845 | 0.13 |
| merges after the preload | 30 | 422 | 198 | 825 | 2.3 |
| the first exclusions | 722 | 318 | 66 | 704 | 3.6 |
| a rebuild of every shard | 1,387 | 54 | 428 | 328 | 3.6 |

With its shard's first rebuild, each replica freed about 200 MiB within 6 s. `SpaceReclaimer` freed one file in 100 ms whatever its size, and queued at most 32,
so a third of those bytes were not paced at all.

## The change

The queue is bounded by 512 MiB. A replica frees 6 MiB, or one larger file, a second. With a backlog of over 256 MiB, or under 4 GiB of free space, it pauses for at most 100 ms as before.

One full run afterwards, at `99bede0f`, had 121 of 1,039,790 messages late, a p50 / p99 of 15 / 48 ms, and 1.99 ms of CPU a message. That commit also has a smaller scrub, and no synthetic warm-up.
**Its latency is within the range of the earlier runs, so no gain is established.** All late messages were sent in second 133, during the ordered rebuild of all 5 shards.

In the measured time the probe had 4 syncs of 40 to 81 ms, with hardly any discards. During the longest, a real-time worker of the generator's collector was runnable on the CPU that
completes disk requests, and so was that CPU's kernel worker. So the first guess may explain rare stalls after all. A wormhole also had a sync of 345 ms, at an unknown time, which may precede the measurement.
**The cause of such syncs is still not established.**

Not built:

- Direct writes for the cell log. Its 37,000 writes came with 24,000 of metadata, on this ext4 without a journal.
- Pacing a joiner, which reads about 200 MiB at its start.
