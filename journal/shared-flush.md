# One flush for all replicas of a host

The product [no longer has it](commit-path.md#the-shared-flush-is-deleted).

## Problem

Each vote cost its replica a direct write and an `fdatasync`: 2 of its 4 wake-ups, and on the test machines' ext4
without a journal, a second write. [experiments/shared-flush](../experiments/shared-flush) has every variant below, for commit `99c1511`.

## A cell at its real density

60 groups and 5,000 messages/s without faults, on 7 separate hosts of 8 cores. One run of 25 s each, back to back, so
differences of a few percent in CPU are not resolved. The counts are per second on 2 hosts.

| variant | CPU ms a message | of that, wormholes | p50 / p99 ms | late | replicas' sleeps | disk writes | disk flushes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| each replica syncs | 6.70 | 0.80 | 25.5 / 53 | 10 | 18,900, 20,800 | 12,900, 14,000 | 2,460, 3,210 |
| shared, on a thread of its own | 6.56 | 1.00 | 20.6 / 35 | 2 | 12,800, 13,600 | 6,500, 6,700 | 1,200, 1,230 |
| **shared, in the wormhole's sync queue** | 6.25 | 0.82 | 20.8 / 39 | 0 | 14,100, 14,300 | 6,800, 6,900 | 1,260, 1,260 |

The kernel already merged about half of the replicas' own flushes. The gain is in wake-ups and in the second write.

## Quiet hosts

All 7 hosts on one 8-core machine, where a flush serves about one vote. 3 groups at 250 messages/s, alternated:

| variant | replicas' CPU, ms/s | wormholes' CPU, ms/s | replicas' sleeps a second | p99 ms |
| --- | --- | --- | --- | --- |
| each replica syncs | 1,827, 2,020, 1,907 | 1,279, 1,391, 1,315 | 9,900 to 10,100 | 11.2, 15.8, 14.2 |
| `O_DSYNC` | 1,833, 2,021, 1,818 | 1,234, 1,474, 1,325 | 9,300 to 10,300 | 12.3, 17.0, not read |
| **shared** | 1,727, 1,771, 1,877 | 1,299, 1,523, 1,473 | 6,800 to 7,200 | 13.4, 14.7, 14.6 |
| buffered writes, not durable | 1,606, 1,603, 1,608 | 1,405, 1,417, 1,340 | 5,300 to 5,900 | 10.6, 12.4, 9.4 |

Sharing moves the cost to the wormhole, and gains nothing. `one-group.toml` on that machine had a p50 / p99 of 4.8 / 11.4 ms with
own syncs and 4.6 / 12.3 shared, in one run each, so **the shared flush does not bring its p99 nearer to 3 ms**.

- **`O_DSYNC`** saves no wake-up here: these disks have no forced unit access, so the kernel adds a flush. It may on others.
- **Wrong guess: the flush must stay off the selecting thread.** A thread of its own raised a quiet cell's CPU by 11% at 4 groups
  and 16% at one. The sync queue already hands selecting to a second thread when a sync is slow.
- **Spacing flushes 1 ms apart** was built and removed: the wormhole now paces its reading of calls, which spaces them.
- **Using the cell log's sync as the flush** was not built. It needs both on one device, and would save at most 500 of the 1,260 flushes.
- **A host journal** was not built. Buffered writes bound its gain at 10% of the replicas' CPU, before its own process and sockets, and it
  would be trusted with every group's data. In the cell above, three quarters of the ordering threads' time is user time.

## When it is valid

The kernel's `writeback_cache_control.rst` promises that a flush covers all completed writes. It is ext4's `fsync.c` that sends one for
an unchanged file, and an old version of it sent none without a journal, hence the probe. XFS sends one too,
but a reflink copy, such as a backup, turns later overwrites into allocations. For a like reason a restarted replica zero-fills
its files again: a sparse copy may have turned their zeros into holes.

A failed flush ends the wormhole. A device that drops its cache at a failure which only another process sees is not covered, as before.

## Why the replica is told

A partly filled block is rewritten elsewhere, and its old block is free only once that copy is durable. Without the `Flushed` notice
every vote needs a new block: a calculated 32 MiB a replica in place of 4, all of which a restart reads. The notice travels with the next
log entry, so it wakes nobody.

## In the simulator

The checker counts a vote only once a flush has covered its write. A wormhole that lets a vote join a flush in
progress is caught only if the commit precedes the next flush, so a scenario slows the flushes to 20 ms. 1,500 seeds pass.

## Background writes

One group with 600 MiB, random overwrites and a rebuild every 25 s, with all 7 hosts on one disk: 17,039 probes of a direct write and a flush had
a p99 of 3.2 ms. Two took over 12 ms: 47 ms beside a discard of 4 MiB, and 41 ms with little traffic. The existing pacing was left as it is.
Under `containment.toml` on separate hosts, a wormhole's longest sync was 19 and 27 ms. One of 236 ms occurred on a single machine whose cores
were saturated for a time; its cause was not traced.

## Rules in detail

A vote needs its batch to be durable in the batch log. One flush of the device does that for
all replicas of a host:

1. The replica writes the batch with direct I/O, over blocks that it has already written and synced.
2. It sends `FlushRequest` and its votes, and does not wait.
3. The wormhole holds those votes until an `fdatasync` of `replicas/flush`, begun after it read the request, has returned.
   If that fails, the wormhole exits and the votes are lost.
4. With the next log entry it sends `Flushed`, which lets the replica reuse older blocks.

A replica calls `fdatasync` itself when it has extended a file, about once in 500 small batches until it reuses its files,
and before it reports `Synced`.

Linux documents that a flush makes all completed writes of a device durable. That an `fdatasync` of another file sends one
is the behaviour of ext4, and no promise of POSIX. So a host checks these conditions at its start:

| condition | reason |
| --- | --- |
| `replicas/` is on ext4 | It overwrites in place. XFS does not after a reflink copy, and Btrfs and ZFS never do. |
| a direct write leaves no page in the cache | With `data=journal` or encryption, ext4 can accept `O_DIRECT` and still buffer. |
| syncs of an unchanged file raise the device's request counters, or the device is write-through | Otherwise no flush reaches it. Other traffic also raises them, so this check only supplements the first. |
| there is no `replica_wrapper` | A VM may have a cache of its own. |

ext4 sends no flush for a file whose last change is 2^31 journal commits old, so the wormhole creates `replicas/flush`
again at its start and every hour.

If one fails, the host prints `each replica syncs for itself` with the reason. So does, silently, a replica whose directory
is on another device. That costs more CPU, and is safe if [syncs are durable](durable-syncs.md) at all.
