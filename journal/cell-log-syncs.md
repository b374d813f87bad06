# Where the cell log syncs

## Problem

The wormhole synced on its event loop, and a busy round waited for the coordinator and 3 chosen
followers. On a shared disk a sync takes 1 to 3 ms and sometimes over 100. Such a stall stopped
heartbeats and vote forwarding, and caused an election: once a message took 207 ms.

## The core

The core now only requests syncs, and continues when one completes. Every follower syncs whatever arrived
during its last sync. Any 4 synced hosts commit, with or without the coordinator. A follower whose sync is
slow still answers a heartbeat, so the coordinator keeps its quorum when all disks stall together.

An asynchronous vote needed two more rules. A host neither campaigns nor grants while its last promise
is unsynced, and a candidate keeps counting votes during its next pre-vote. Otherwise a host with a fast
disk starts a new term before voters with slow ones can answer.

## Which thread syncs

We expected a thread hand-off to be cheap beside a sync. It is not: on these virtual machines a wake-up
with cold caches costs 90 to 180 µs. The table has the CPU of all 7 wormholes in ms per second, beside
that of the old code in the alternating run on the same machine. The 8-core machines vary by up to 2 times.

| design | 1 group, 8 cores | 7 groups, 8 cores | 30 groups, 32 cores | verdict |
| --- | --- | --- | --- | --- |
| a sync thread, which also sends the answer | 805, 709, 648 against 567, 503, 469 | 2,531, 2,585 against 1,598, 1,653 | | p50 rose by 0.5 to 4 ms |
| the selecting thread syncs, and first wakes a second thread to select | 898, 569, 632 against 351, 527, 426 | 2,300, 2,191 against 1,464, 1,544 | 3,139 against 2,002 | p50 no better |
| the same, only after a sync of over 2 ms; the second thread wakes every 10 ms | 419, 525, 527 against the same | 1,640, 1,714 against the same | 2,805 against 2,002 | p50 16 against 18 ms, in one run |
| the same, only after 5 ms, and every 20 ms | 557, 544, 542 against 575, 474, 460 | | 2,339, not alternated | chosen |

A sync on the loop also batches: the votes that arrive meanwhile share one wake-up and one frame. The price
is that on a disk with syncs of 2 to 5 ms, a commit takes about three syncs where two would do.

## Rounds

Rounds used to wait for the coordinator's own sync. They are now limited to 500 a second, a lane's vote
budget, and all 7 hosts sync each. That replaced the choice of 3 followers and its hedge timer.

`CommitBenchmark` at 30 groups and 2,500 commits/s on 8 cores, in alternating runs. Stalls and delays came
from a preloaded wrapper of `fdatasync`.

| disk | build | p50 ms | p99 ms | max ms | syncs per commit | CPU ms per commit |
| --- | --- | --- | --- | --- | --- | --- |
| each host stalls for 150 ms about every 5 s | old | 3.8, 2.1, 1.6 | 41, 38, 7.9 | 93, 82, 86 | 1.2 to 1.8 | 0.88 to 0.90 |
| | new | 2.6, 2.7, 2.5 | 6.7, 7.7, 5.3 | 24, 22, 22 | 1.3 | 0.78 to 0.84 |
| quiet | old | 1.3, 1.3 | 3.4, 3.4 | 6.7, 7.5 | 2.0, 2.1 | 0.86, 0.87 |
| | new | 2.4 | 4.1 | 6.4 | 1.4 | 0.71 |
| 1.5 to 4.5 ms added to each sync | old | 11.7, 11.6 | 18, 18 | 22, 22 | 0.6 | 0.56, 0.54 |
| | new | 10.8 | 17 | 21 | 0.7 | 0.47 |

The last four rows lack their other runs, in which the machine lost much of its CPU: the quiet p50 was then
6.5 ms for the old build, and 9.4 and 5.6 ms for the new one.

**Pacing costs 1 ms at the median on a quiet disk, and saves a third of the syncs.** We kept it because the
replicas share that disk, whose latency rises sharply near 19,000 syncs a second. An idle log is not paced.

At 30 groups on one busy machine, in one run each, p50 and p99 were 20 and 82 ms as chosen, 23 and 125 ms
with a threshold of 2 ms, and 25 and 150 ms with 1,000 rounds a second.

**Without stalls, nothing got faster.** At 30 groups, in 3 alternating runs, p50 was 18 to 21 ms before and
18 to 20 ms after: the replicas' syncs saturate the disk. At one group, the standby thread's wake-ups cost up to
0.9 ms of CPU a message, and p50 was 5.1, 5.0 and 5.0 ms against 6.4, 4.7 and 4.8.

## The wormholes' CPU

The aim was to lower it, and it did not fall. A profile at 7 groups is flat: 58% is the kernel, mostly task
switches, wake-ups and syncs, and SHA-256 is 8%. C2 saved 20 to 30% at 2,500 commits/s in one of two runs. At 83
a second its compilations, at real-time priority, tripled the CPU of the first 20 s, so we kept C1.

## What makes the longest syncs

Only partly found. In a block trace of 15 s with a rebuild every second, no discard took over 15 ms and no write of
over 128 KiB over 21 ms, so neither erasure nor snapshots explain 100 ms. The slowest request, at 114 ms, was a small
metadata write. That file system has no journal.

One cause is ours. A real-time thread that runs on the CPU which completes disk requests starves that CPU's
kernel worker, and every sync waits. The hash of the image, before each start, was such a burst. It now pauses
after each 128 KiB. With the hash pinned to that CPU on a noisy machine, in 3 alternating runs, the longest sync
fell from 22, 37 and 40 ms to 15, 13 and 15 ms, and a hash took about 50 ms longer. Collections and
compilations are still such bursts.
