# State transfer

## Problem

A rebuild must move 4 GB in seconds, from sources that may lie or stall, while the 4 correct members
that serve it are also the whole quorum.

## Roofline

The joiner writes 4.29 GiB for 4 GiB of 64 KiB values. Direct writes that extend one file reached
1.7 to 1.9 GB/s on the idle development disk and 0.8 to 1.2 GB/s while other work ran: 2.5 to 5.7 s.
SHA-256 needs 2.5 core-seconds and parallelises. The disk is therefore the limit on loopback.

## Steps

`experiments/state-store/run TransferBenchmark DIRECTORY 4 RUNS`: 4 GiB, 4 source processes, a cold
joiner JVM, from the start of the restore until it is synced. The machine was shared (load average 3 to
18), so the raw disk rate moved between rows. Every run is listed.

| change | seconds | joiner CPU | heap |
| --- | --- | --- | --- |
| first version: buffered writes, one frame for each request | 19.9, 12.9 | 82, 43 s | 415, 666 MiB |
| direct writes and reads, one frame for each node, CRC-32 | 11.3, 10.1, 11.0, 11.5 | 16 s | 31 MiB |
| sources read through the page cache | 7.4, 8.2, 6.6, 6.6 | 15 s | 31 MiB |
| one thread for each link | 5.4, 4.9, 5.2, 5.4, 5.1 | 15 s | 37 to 74 MiB |
| up to 4 requests in one write (removed again) | 4.8, 5.8, 4.5, 4.1, 5.0, 6.8 | 14 s | 43 to 71 MiB |

In the two traced runs of the last row a write was in progress for 85% of the time between the
first and the last one, and 0.4 s passed outside that span, mostly in the cold JVM's handshakes.
A nearby `fdatasync` had a p99 of 2.4 to 5.9 ms. Its maximum was 4 to 12 ms in five runs and 36 ms in one.

- **Buffered writes** were the first guess, because the joiner could then serve from its cache. Raw
  buffered writes ran at 0.5 to 1.7 GB/s for 5 to 10 times the CPU of direct ones.
- **Frames of 512 KiB** waited for the disk in a young generation of 8 MiB, and were promoted. Frames
  of one node are copied into reused buffers and die young. This shared a step with direct writes, so
  only the heap column is its own gain.
- **Direct reads everywhere** made the one disk of this machine carry the state twice. A source now
  asks `mincore` and reads directly only what is not cached.
- **One event loop** spent 1.4 s of CPU on each GB, so it was the limit at about 700 MB/s.
- **Combining writes** (commit f78117d) gained 0.3 and 0.6 s in two of three alternating pairs and lost
  0.4 s in the third. It raised the median nearby sync from 0.6–0.75 to 0.8–0.95 ms in all three. A
  message waits for several syncs in turn, and latency matters more, so it was removed.
- **Not kept:** syncing every 32 or 64 MiB (no gain beyond the noise once writes were direct);
  preallocating the file (nearby syncs stalled for up to 118 ms, and for 1 s with a sparse file); a
  young generation of 64 MiB (3.6 and 3.8 s, but every replica would pay for it).

Without combining, at a load average of 30 to 160: 8 GiB took 17.6 and 20.4 s with a heap of 71 and
67 MiB, and 4 GiB from sources that had nothing cached, on the joiner's own disk, took 14.2 and 12.3 s.
With combining, at a load average of 25, 0.4 GiB took 1.4 to 1.5 s and 0.2 MiB took 167 to 208 ms.

## In a running cell

`rebuild-4gb.toml`, with combining, at a load average of 20 or more, all 7 hosts on one disk: the
ordered rebuild took 6.3 s and three reactive ones 6.1, 9.3 and 8.3 s. No message took 200 ms, but the
p99 was 39 ms against a limit of 20, so the run failed. The median rose from 3.3 ms to about 9 ms during
the first two rebuilds, and to 9–21 ms during the last two, some of whose sources had been rebuilt and
read from the disk too.

Nine rebuilds of 1 GiB, at a load average of 40, point to the joiner's writes as the cause. With one
write at a time the median stayed at 4 to 6 ms and a rebuild took 2.5 to 4.2 s (8 runs). With two
combined writes at a time it was 7 ms, and the rebuild took 2.3 s (1 run). One write at a time would
miss 10 s for 4 GiB on a busy machine. The present version, concurrent writes of one request each, has
not been measured in a cell. A cap on the joiner's write rate is the next thing to try.

## A limited link

`experiments/state-store/shaped-link` limits a private loopback with one queue. It adds no delay.
Six sources:

| link | window | rate, start-up included | other traffic's delay, p90 / max |
| --- | --- | --- | --- |
| 540 MB/s, 4 GiB | fixed at 4 | 93, 95% | 3.0 / 6.8 ms |
| 540 MB/s, 4 GiB | shrinks above 8 ms of queueing | 93, 94% | 3.0 / 44 ms |
| 125 MB/s, 0.4 GiB | fixed at 4 | 84, 91, 90% | 12.2 / 31 ms |
| 125 MB/s, 0.4 GiB | shrinks above 8 ms of queueing | 87, 94, 94% | 8.4 / 23 ms |

The adaptive window costs no throughput and shortens the queue on the slow link. The 44 ms came in the
pair of runs that also had an 86 ms sync, at a load average of 27; it was not investigated.

## The heap on JDK 25

Loading 4 GiB left a process with about 20 MiB of live data at 800 MiB resident. The serial collector
expanded the old generation on each promotion and did not collect it before `-Xmx`. A small `-Xmx`
would remove the headroom for floods. `HeapGovernor` instead collects when the heap exceeds twice its
last live size by 24 MiB, at most every 30 s, and at once beyond 192 MiB. Replicas then stayed between
230 and 350 MiB resident while loading.

## Bugs that the tests and profiles found

- With few nodes known, the lowest slots took every request. Sources now take turns.
- The predecessor was used for everything once no peer had *supplied* a node for 5 s. If the peers
  lacked only the root, it then won every race against them. The rule is now that no peer has *answered*.
- A woken worker whose task another had taken ended itself, so the transfer thread kept starting threads.

## Rebuilds back to back

Without combining, on a quiet machine, `rebuild-4gb.toml` made four rebuilds in a row: 6.0, 8.9, 10.2
and 11.6 s, with a p99 of 23.6 ms. Each later one overlapped the erasure of the last 4 GB directory and
had a source with nothing cached. A suspect now waits for twice the duration of the group's last
rebuild. The next run had 7.3, 8.6 and 8.9 s. Its p99 was 24.6 ms, and 43 of its 55 messages over 20 ms
fell in one second, with one at 207 ms. The wait was cut short at that moment, which only a change of
coordinator does, so a 58 ms sync on the shared disk probably started an election.

## One disk for seven hosts

The development disk serves one request at a time: 0.9 to 1.1 GB/s of direct writes, 0.75 GB/s of large
reads, and reads and writes add up. A joiner wrote 5.0 GB for 4 GiB of 8 KiB values, so the floor was 5 s,
before the 1 s of the process's start and the group's own syncs.

- **Packing.** A leaf of three values is 24.1 KiB and took 28. The records of one response now share
  blocks, and the joiner writes 4.4 GB. Packing checkpoints too was rejected on paper: a write to part of
  an uncached block needs a read first, and could tear its neighbour.
- **Preferring quick sources.** With one rebuilt source among them, the second rebuild of a run read 107
  to 185 MB/s from the disk before this change, and 22 to 97 MB/s after it, checkpoints included.
- **Branches are written through the page cache.** The transfer thread read each of them back from the
  disk, behind the joiner's own writes, and the final walk read them again.
- **At most 3 direct writes at a time.** Four writers that filled a sparse file raised a nearby sync from
  0.9 to 14.5 ms, and the file has such gaps whenever writes overtake each other. One write at a time cost
  about 13% in 52 rebuilds of 1 GiB with random variants, on two 8-core machines.
- **A joiner collects early**, which enlarges its young generation: 790 young collections had stopped it for
  1.0 to 1.8 s in 4 GiB. On 8 cores, where CPU is the limit, this gained nothing (2.87 against 2.88 s for
  1 GiB). It was not measured alone on 32 cores.
- The same variants showed no clear gain from syncing every 64 MiB, from 6 workers instead of 16, or from
  preferring quick sources while all are cached.

## Erasure

With steps of 4 MiB at 700 MB/s, nearly all messages over 20 ms in one 4 GB run fell into the two erasures,
up to 128 ms and about 2 s apart. The period suggested the hypervisor's free page reporting, but a C program
that erased a new 2 GiB file at that rate, cached or not, never delayed a sync by more than 10 ms. At
64 MiB/s the disk's counters showed discards of 1 ms for most of a run, and of 20 to 38 ms in a few seconds.
The pause is now 64 times the last step. When free space is short it is not: after a rebuild of 8 GiB on
an almost full disk, erasing at 1.2 GB/s made 152 messages late.

## The virtual disk slows down under repeated rebuilds

`rebuild-4gb.toml` on a 32-core virtual machine that ran nothing else, one run each:

| commit | traffic | rebuilds, s | p50 / p99 / max, ms | late |
| --- | --- | --- | --- | --- |
| 226b8bb | overwrites | 7.8, 17.4 | p99 167 | 43 |
| 2aa397e | overwrites | 6.0, 6.7, 11.3 | p99 92 | 0 |
| 4f188d4 | overwrites | 6.2, 6.9, 13.7 | p99 457 | 141 |
| 5e6258a | overwrites | 6.6, 7.2, 8.9 | 4.5 / 16.9 / 231 | 6 |
| 6b79faf | overwrites | 5.5, 11.6 | 4.4 / 246 / 516 | 77 |
| 4f188d4 | plain | 5.9, 6.8, 7.5 | p99 14.3 | 0 |
| 6b79faf | plain | 5.8, 6.1, 6.6 | 3.4 / 8.7 / 24 | 0 |

`rebuild-4gb-slow-state.toml` passed on 6b79faf: one rebuild of 5.3 s, 2.8 / 4.9 / 19 ms. In every run
with overwrites the first rebuild met its limit of 10 s. The block device's counters show:

- **Erasure is not the cause.** On 5e6258a at least 34 GiB stayed free, twice the threshold of the fast
  rate. Each tree was discarded at about 45 MiB/s, and the rate fell during both logged stalls.
- **The disk slows down without Gridcast.** Right after that run, `dd bs=512k oflag=direct` wrote 12 GiB at
  1.2 to 1.9 GiB/s, and then 190 to 590 MiB/s for the remaining 21 s.
- **The stall on 5e6258a** lasted one second, in which a checkpoint coincided with the start of the third
  transfer. A write took 7.8 ms on average, against 0.3 to 0.8 ms in the earlier transfers.
- **The late messages on 6b79faf came with no transfer running**, 20 s after the last one. Reads went from
  0.15 ms to 12–68 ms each at an unchanged request rate, while writes were at most 12 MiB/s. A flush went
  from 0.1 ms to 1–36 ms. Rebuilt members have nothing cached, so each overwrite makes them read a leaf. The
  hypervisor had probably evicted those blocks from its own cache; the guest cannot confirm that.

**Not kept: a write backoff.** After a direct write or a paced sync that took more than 10 ms, the writer
paused for 8 times the excess, at most 250 ms. Two runs with overwrites had no late message, with rebuilds
of 11.2 and 13.0 s (p99 41 ms, failed) and of 9.1 and 8.5 s (p99 19.1 ms, passed). They show no gain: neither
reached a third rebuild, and their virtual CPUs waited 327 and 98 s for the host, against 1 to 5 s in the
runs without it. The backoff also does nothing about slow reads.

## What the slow disk was doing

The explanation above was partly wrong. A build that logged every sync, collection and poll over 12 ms, beside
the device's counters at 1 ms, found two causes in Gridcast. Prefetches were not among them: the ordering
thread waited in its own sync in nearly every slow poll.

- **A restart's scan.** To infect a rebuilt slot again, the benchmark restarts its replica, which hashes its
  uncached file. 16 workers, each with 8 MiB of read-ahead, read 1.5 GB/s for 3 s. A read waited 31 to 43 ms on average,
  and a vote's sync up to 293 ms. The scan now makes at most 3 direct reads of 512 KiB at a time. It no longer
  fills the page cache, so a restarted member is uncached like a rebuilt one.
- **Checkpoints on a slow device.** At times the disk completes scattered small writes at only 45 MB/s, which is
  about what 7 members' checkpoints need. Each queued 512 KiB, or 8 MiB once it had fallen behind, and syncs took
  50 to 156 ms for 6 s on end. `WritePacer` now sizes the burst by the latency of its own sync. The backoff
  above paused after a burst, but left the burst as long.

`rebuild-4gb.toml --overwrite-state` with that logging, one run each. The two changes were measured together, but
they act in different seconds: the last column is the scan's own gain, and the one before it the pacer's.

| build | duration, s | rebuilds, s | p99 / max, ms | late | worst sync beside a checkpoint | beside a scan |
| --- | --- | --- | --- | --- | --- | --- |
| before | 60 | 6.5, 9.5, 6.7 | 17.9 / 56 | 0 | 51 ms | no such stall |
| before | 60 | 6.4, 8.5, 7.0 | 26.2 / 96 | 0 | 91 ms | no such stall |
| before | 100 | 5.5, 11.1, 9.2, 10.5 | 340 / 594 | 194 | 242 ms | 293 ms |
| after | 100 | 7.2, 7.4, 7.0, 9.6 | 26.5 / 105 | 0 | 89 ms | no such stall |

`peak.toml` with and without both, alternately, had a p99 of 105 and 102, 217 and 387, and 2,814 and 1,945 ms.
The virtual CPUs waited 6 s for the host in the first pair and 48 to 133 s in the others, so only the first
pair is informative.

**The pacer's first lower bound, 16 KiB, was a regression** with 210 replicas on one disk. Their syncs were slow
because of each other, so smaller bursts only added syncs. After loading 8 MiB into each of 30 groups, the median latency
stayed at 150 to 230 ms for 15 s (4 runs), against 25 to 100 ms for 8 s without the pacer. A bound of 128 KiB gave about 135 ms
for 8 s, and 256 KiB, which is kept, 20 to 130 ms for 6 s (one run each). It may cost
something with overwrites at 4 GB: one run had a p99 of 68 ms and 1 late message, against 32 and 19 ms and none with 16 KiB.

Two runs of 4439cb5, without the logging, had no late message but still failed: rebuilds of 5.6 and 11.4 s with a
p99 of 31.9 ms, and of 5.9, 7.1 and 12.7 s with a p99 of 18.8 ms. Their slow rebuilds were not traced. In the
traced ones, the joiner's writes fell to 170 to 500 MB/s beside a checkpoint, with the device over 90% busy.

Rejected on paper: appending checkpoints instead of filling gaps. It would hide the scattered writes for the
length of a benchmark, but not in the steady state.

**The transfer itself** runs at 930 to 1,030 MB/s from cached sources, with the device 50 to 65% busy. Sampled
stacks show 2.2 to 2.4 of the 3 permitted writers inside `pwrite`, probably waiting for the inode lock that ext4
takes for an extending direct write. Young collections stop the joiner for 0.5 to 0.8 s. Another 1.5 s pass outside the
transfer: 0.45 s until it begins, 0.2 s to adopt the tree, 0.4 s to replay 1,000 to 1,700 entries, and the admission.
Fetching several batches in one frame was not built: up to 64 fetches already share a round trip.

**Erasure on a nearly full disk** went straight from 64 MiB/s to its highest rate. The rate now doubles for each
missing GiB. With 8 GB and 4 GiB left free, one run had no late message and a maximum of 15 ms, against 152 late.

## The checkpoint pause with 4 GB

Four runs logged each pause over 3 ms, with the thread's run-queue wait and whether the heap had shrunk. Of 20 such
pauses, 19 came before the measured period. In 13 a collection ran inside the pause (up to 49 ms), and in 6 the thread
waited for a core (3 to 7 ms). The one in a measured period was a collection too, of 3.6 ms. Loading makes about
3,500 checkpoints on the 7 members, and keeps up to 3 memtables alive for each young collection to copy. The
checkpoint's own work is about 0.1 ms. Allocating less in it would move the collection by microseconds and help no
client, so nothing was changed; large values off the heap would shorten those collections.

The same logs showed a real pause that the counter misses: after a committed checkpoint, deleting the batch log's
surplus segments took 50 to 79 ms. One is now deleted for each checkpoint.

Untried: a disk for each host, as in a real cell.

## A busy host

Between machines a transfer reached 47% of the link, and 17 to 100 MB/s in a loaded cell. The disk is not the limit there:
`dd bs=512k oflag=direct` writes 1.1 to 2.1 GB/s.

- **The CPU share explains the loaded figure.** A joiner needed about 4 s of CPU for each GB. With one share among 60 it
  gets about a fifth of a core, or 50 MB/s. Joiners and sources now divide half a share for each group of the host. A joiner
  with a large state leaves the background group at once, where it had spent its first 3 s.
- **The window took a wait for a core for a queue**, and shrank at every late response. It now needs a whole window of them.
- **Hedges duplicated** nodes that had arrived and only waited for the disk.
- **Every byte was allocated** on both sides. A source collected every 6 MB, which stops its ordering thread.
- **A source made 3 reads and one `mincore` for each node**, since padding separates the records of a checkpoint.
- `DiskGovernor` already guarantees a transfer the link's rate, and was left alone.

`TransferBenchmark`, 1.08 GB of 8 KiB values from 4 cached sources, on one 8-core test machine. A cold joiner's
compilation, about 0.5 s, is included. The code changes were measured together.

| | seconds | joiner CPU, s | first source's CPU, s | collections: joiner, source |
| --- | --- | --- | --- | --- |
| before | 1.88, 1.46, 1.48 | 4.85, 4.35, 4.51 | 1.00, 0.71, 0.70 | 201, 48 |
| after | 1.47, 1.43, 1.41 | 3.41, 3.63, 3.47 | 0.80, 0.59, 0.53 | 29, 5 |

The rest is flat. Of a joiner's samples SHA-256 has a sixth, the kernel a fifth, AES a thirtieth, and Java code under C1,
JSSE included, a third. Tiered compilation added 2.2 s to a joiner, and about 1 s to each source.

**The benchmark hid the gain at first.** Its replicas run inside the hostile wrapper, which copied every frame although no attack
was ordered. The frames, now of 512 KiB, were promoted, and collections took up to half of a joiner's time.

**One thread for each link** was removed. From cached sources it gives 1,030 MB/s in place of 790, for 15% more CPU. From
uncached ones, and between machines, it gained nothing.

### What a loaded cell showed next

`cell-4gb.toml` with one large group, on 7 hosts that were 85% busy, with all of the above. The hosts measured their links at 330 to
400 MB/s, and the joiner's at 176 to 233.

- **Still 85 MB/s,** so the CPU share was not the only limit. A response took 25 to 45 ms with one request open, and
  the rule compared it with the fastest ever seen. Every window stayed at one. The windows now measure their usual
  latency together every 2 s. A sliding minimum, or a baseline that each source updates alone, would count the
  other sources' queue as usual, and grow without limit.
- **An order for one slot in 59 groups** finished 49 in 45 s. Each took 5.6 s, up to 3 of them in the background group, 6 at a
  time. Ordered rebuilds now raise that group's share.
- **Loading** ran at 30 to 34 MB/s with two thirds of the cores idle. A member's ordering thread ran for 43% of the time, waited on a
  futex, mostly for collections, for 32%, and for the disk for 3%. Large values off the heap would be the next step.

### After those fixes

One run each, on 7 other hosts. Six raw TCP senders reached 300 MB/s into the idle joiner's host. Under the workload that
host received about 220 MB/s in all, with those senders beside a transfer: its network is a tunnel in user space.

| case | result |
| --- | --- |
| 2 GB from 6 peers, 5,000 messages/s | 235 MB/s |
| the same under all attacks, from 4 peers | 175 MB/s |
| `cell-4gb.toml`, the group with 2 silent, flooding members | 120 to 150 MB/s; 29 to 40 s, and 67 s for one that the next order wiped |
| the same, the group with 2 slow, corrupt sources | 13 to 20 s on that host |
| an order for one slot in all groups, 6 joiners at a time | 37 s, also with twice the background share |
| the same, 8 at a time, which is now the default | 29.5 s |

The run of `cell-4gb.toml`, extended by that order and disturbed by the raw senders for 4 s, had 341 late messages of 1.4 million, no
overdue rebuild and no restart without a fault. The p99 of a group was 131 ms during its rebuilds and 128 outside. It still misses 21 s,
which needs about 237 MB/s. It also let the queueing limit grow to half the base latency, which shows no gain.

An order still wipes an unfinished joiner. The operator may have ordered it because that joiner is compromised.

## Restarts without a fault

The logs of the run with 13 such restarts were not kept, so the paths were listed from the code.

| path | reached by | outcome |
| --- | --- | --- |
| a joiner misses T_D | any slow transfer; 123 times in one overloaded run of `blackout.toml`, which had no other unprovoked cause | a joiner that progresses now goes on |
| the wormhole discards undelivered entries | loading, where checkpoints commit several times a second, and a wormhole that pauses for two | it now delivers before it discards |
| the same, after a snapshot or with a full socket | a wormhole a whole log segment behind; a replica that stops reading | kept |
| a batch or checkpoint that no peer retains | loading: the member with the slowest link fell 128 MiB behind. By the code it then asks all 6 peers for 64 batches of up to 512 KiB | it fetches about 2 MiB at a time, with a measured timeout; peers keep 512 MiB for 15 s |
| unapplied entries, unread calls, heap | nothing that was run | kept |
| the host's limits on disk, memory, descriptors and I/O | the same | kept |
| 4 accusations of silence | 4 s without a pong, or 30 s after a late one | kept |

**Wrong guess:** the first test of the second row cut the host off. It failed only because the test's tiny log segments
forced a snapshot, and with real segments it passed without the fix. The process differs from the simulated host in that it reads up
to 256 datagrams between polls.

A joiner that is restarted 4 times on newer checkpoints fetches less than 1.2 times its state. The 12 GB had another
cause: the workload orders the same slot every 42 s, an order wipes a joiner too, and the report adds up all incarnations
until one is admitted. The run above counted 8 GB in that way.

## Rules in detail

### Transfer

Transfer uses the replica's port + 1, with mutual TLS 1.3 and its own threads.

A joiner gets the committed root from its wormhole, and fetches that manifest. It then knows each file's digest before it asks.
It verifies its own directory first, and fetches the rest in pieces of 512 KiB. Its sources are the other slots and, in a planned rebuild, its
running predecessor. All are untrusted.

A long restore moves to a newer checkpoint, at first with every second commit. It keeps the files that both share, and deletes the others that it has fetched.
So little of the log is left to replay. A restore that is about to end does not move, and one that gains nothing moves ever more rarely.
While the view has a joiner, members therefore keep up to 64 older checkpoints, within a quarter of the state and 256 MiB.

The joiner then replays the log. It asks for admission once it is at most 16 entries behind, or its lag has stopped shrinking and is below 2 s.
To replace a working member, the lag must be below 100 ms.

Up to 32 requests of 512 KiB are open, each until its piece is verified and written. They alternate between 4 files, whose writes can overlap. A request goes to the
source that is expected to answer it first, and an idle source is asked every 100 ms. Each source has a window of
1 to 8 unanswered requests. It shrinks when a whole window of responses takes both 8 ms and 50% longer than usual,
which keeps link queues short. Every 2 s all windows drop to one request for 160 ms, to measure the usual latency.

A response is read, sent, verified and written in one reused buffer, so a transfer causes few collections.
On a saturated host, joiners and their sources get [additional CPU shares](../docs/concepts/threat-model.md#guards).

| a source that | the joiner |
| --- | --- |
| sends a malformed frame or a wrong piece | drops that incarnation, and reports it for an accusation |
| is silent or trickles | asks another source after 25 ms plus twice that one's latency, once nothing else is left to ask for |
| sends nothing for 10 s | reconnects |
| lacks a piece | asks the others, then all of them again every 50 ms to 1 s |

Meanwhile one worker copies files from the directory that the rebuild replaced, from the other end of the list. That directory may hold the last copy.
A hostile one can block the worker, so nothing waits for it.

A source serves the members and joiners of its current view, and closes a link when its key leaves the
view. Requests wait while the source has no [lease](../docs/concepts/protocol.md#leases) on that view. It serves every piece that it has verified, also during its own restore. Each endpoint gets one link, which a newer one replaces at its first request,
8 requests and 2 disk reads at a time, and 1 GiB/s as a joiner or 16 MiB/s as a member.

### Hosts for 4 GB in 60 groups

Each host then takes in a shard of 48 GB every 4 minutes, and planned rebuilds may use half of its transfer rate. From
`gridcast plan --state-mib 4096 --groups-per-host 60 --disk-mb 1200 --link-mbit N`:

| link | shards | one rebuild | carries 60 groups |
| --- | --- | --- | --- |
| 1 Gbit/s | 60 | 44 s | no |
| 2.8 Gbit/s | 12 | 78 s | no |
| 4.6 Gbit/s | 8 | 76 s | yes, narrowly |
| 10 Gbit/s | 5 | 55 s | yes |

The 8-core test machines measure 1.1 to 3.3 Gbit/s and 0.9 to 2.7 GB/s of disk writes, so their links are too slow for it.
The transfers also take about one core of each host.
