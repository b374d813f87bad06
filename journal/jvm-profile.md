# JVM profile

## Problem

Hundreds of replicas share a machine, each restarts every few minutes, and each sleeps between
messages. The goals were 80 MiB, admission within 1.5 s, and 2 ms of CPU per message over a cell's
14 processes. `JvmProfile` has the result. All figures are from virtual machines on AMD EPYC, JDK 25
unless stated, mostly beside other work. Those at 14,500 messages/s or with 49 replicas are single runs
on separate 8-core machines.

## Start-up

From `exec` to the first call on the wormhole socket, median of 7 processes; CPU and memory of one.
Each row adds to the one above.

| change | JDK 25 | CPU | PSS | threads | JDK 17 |
| --- | --- | --- | --- | --- | --- |
| defaults | 704 ms | 1,820 ms | 74 MiB | 27 | 685 ms |
| serial GC, C1 only, small heap | 664 | 920 | 48 | 18 | 646 |
| provider unpacked, jar unsigned | 363 | 720 | 44 | 18 | 352 |
| class archive from `TrainingRun` | 182 | 380 | 40 | 19 | 237 |
| not kept: `ArchiveRelocationMode=0` | 242 | 460 | 31 | 19 | 246 |

The last row saves 9 MiB and no CPU, by mapping the archive at a fixed address. We kept address
randomization. A profile then showed the provider's self-tests running twice at once, 13% of the
start-up CPU each; an empty common pool removes one run.

The training run is a real group in one process, so the archive holds the classes and call sites of
voting, hedging, checkpoints and restore. It holds no machine code. A joiner warms its apply path by
replaying, and votes from the interpreter for its first few dozen batches. Running the training in each
new replica was not tried: it costs over 1 s of CPU per start.

## CPU per message: the goal is missed

At 83 messages/s a replica spends 0.75 to 1.0 ms per message, against the 0.14 ms that the goal allows.
We expected a hot spot, and then expected C2 to help. Both guesses were wrong. The profile is flat:
kernel 35 to 40%, of which the sync is 14; TLS 12%; applying 11%. Decrypting a record takes about 70 µs
there and about 1 µs in a loop.

The cause is cold caches. A C program that follows 4,096 pointers through 256 KB takes 19 µs in a loop,
23 µs after sleeping 1 ms, and 290 to 390 µs after sleeping 12 ms. A replica runs about 7.7 times per
batch, 3 of them for its sync. So the cost is per batch, not per message, and only fewer batches
lower it by much: at 14,500 messages/s the whole cell spends 0.38 ms per message.

Flags were compared between the slots of the same running groups, 6 processes per variant, since
machines differ by 20%.

| change | µs per message | kept |
| --- | --- | --- |
| none | 836 | |
| transparent huge pages | 778 | yes |
| compile thresholds × 0.1 | 800 | see below |
| more inlining in C1 | 806, and 0.7 s more CPU in the first 20 s | no |
| compact object headers | 822 | no |
| second series, with huge pages | 777 | |
| thresholds × 0.1 | 765 | no |
| no replay of the training profile | 773 | |
| no replay, thresholds × 0.3 | 753, and 0.15 s less in the first 20 s | yes |

Thresholds × 0.1 were in place briefly. Under attack, with a restart every 2 s, they raised compilation
from 0.55 to 0.75 of 8 cores, which cancelled their gain.

Rejected:

- **C2.** Fully warm it saves 8%, for 124 MiB against 72. With 49 replicas on 8 cores it took 3.3 cores
  to compile, and the median latency rose from 9 to 196 ms. At 14,500 messages/s it took 2.2 of 8 cores.
  It may pay on a machine with one busy replica and idle cores, which we did not measure. [short-path.md](short-path.md) has a later comparison.
- **Pinning each ordering thread to a core.** Without attackers it saved 4 to 15% of CPU and up to half
  of the median latency. With attackers it was worse on all 4 machines (p99 570, 1,006, 2,269 and 1,295 ms
  against 395, 748, 976 and 643, all saturated), presumably because a thread cannot leave a busy core.
- **`SCHED_BATCH`.** No change.
- **Direct or synchronous writes for the batch log.** 150 µs of CPU against 173, and the same 3 waits.

## Collector

| collector, with C1 | PSS at 83 messages/s | threads | remark |
| --- | --- | --- | --- |
| serial | 51 MiB | 17 | young pauses of 2 to 3 ms, every 5 s |
| G1, one worker | 70 | 22 | at 14,500 messages/s: p99 382 ms against 162, 368 MiB against 198 |
| ZGC | 119 | 25 | no pause over 3 ms; admission takes twice as long |
| ZGC or Shenandoah, 32 MiB soft limit | 87, 58 | 25, 20 | collected continuously, at 12 times the CPU |

Serial GC has two costs. On JDK 25 it does not collect the old generation before the maximum heap size,
hence `HeapGovernor`. And a full collection stops the replica: 82 ms for 20 MiB of live data on a loaded
machine. Replicas of a group allocate alike and would all stop together, so each slot has its own
thresholds. While the quorum is 4 of 4, such a pause still reaches clients.

A young generation of 32 MiB in place of 8 cut collection from 0.69 to 0.45 cores at 14,500 messages/s,
but would add 24 MiB to every idle replica. So it starts at 8 MiB and grows at full collections.

The wormhole promotes after one copy, into a pre-touched 96 MiB heap. That cut its collection time from
1.2 to 1.7 s to 0.8 s per run, and its worst commit from 36 to 57 ms to 13 to 24 ms.

## The wormhole's old generation

A wormhole is never replaced, and at 2,500 commits/s it promotes 0.55 MB a second, mostly snapshots. On
JDK 25 the serial collector let that grow toward the limit of 1 GiB. `CommitBenchmark`, 30 groups on 8 cores,
one run of 200 to 420 s each:

| collector | young pause, median | longest pause | resident memory |
| --- | --- | --- | --- |
| serial | 1.0 ms | 30 ms | rises; 111 MB of heap after 200 s |
| serial, with a full collection after 56 MiB of garbage | 1.0 ms | 35 to 46 ms, every 140 s | 162 to 186 MiB |
| G1 with one worker | 1.9 ms | 82 ms, once; 5 to 9 ms to unload classes | not sampled |
| the same, without class unloading | 1.9 ms | 84 ms, once | 173 to 191 MiB |
| the same, with 128 MiB, no growth for throughput and no refinement thread (chosen) | 2.0 ms | 20 ms | 205 to 206 MiB |

The second row was on main briefly. With a heartbeat interval of 20 ms, its pauses can cause an election. G1's
one long pause came when it grew the heap by 20 MiB, to lower its share of the time, and touched the new pages.
ZGC had a worse p99 than the serial collector in 3 of 4 short runs.
At one group, G1 and the serial collector had the same latency and CPU in 3 alternating runs.

## Rules in detail

A replica runs with the G1 collector, and uses transparent huge pages if the kernel's mode is `madvise` or `always`. Its heap may grow to
768 MiB, plus 128 MiB for each further group, plus a sixteenth of each group's `state_mib` for the state's indexes.

| substations in the host's largest shard | compiler | young generation | block cache |
| --- | --- | --- | --- |
| under 64 | C1, which starts cheaply | up to 32 MiB | the store's default |
| 64 or more | C2, with little inlining | 48 MiB | 64 MiB |

The small young generation keeps each collection short. C2 also compiles the branches that have not run yet, so an attack or a new view does not send
the members back to the interpreter.

With 64 substations or more, a new process **warms up** beside its transfer. A thread orders 512 synthetic requests in a throwaway shard, which has its own
keys and no socket or file. That compiles the code for voting, proposing and replying, which a joiner does not run. A [swap](../docs/concepts/recovery.md#restart-and-rebuild)
waits for it at most T_D / 4 and 3 s, and a vacant slot does not wait. Another thread touches the first 272 MiB of the heap, so that collections do not wait for page faults.

`GRIDCAST_REPLICA_JAVA_OPTIONS`, in a host's environment, appends options to its replicas' JVMs. For example,
`-Xlog:gc` writes each collection to the replica's log.

Each host builds a start-up cache per image and JDK, from a short training run. The run executes the
application, so it has the replica sandbox, a loopback network of its own and no writable file of the host.
The cache holds the native library and an archive of loaded classes. Replicas can only read
it, and the image's pinned digest does not cover it. If the training run fails or takes over 150 s, the image cannot be
[pinned](../docs/tasks/rollouts.md#the-pin); a host that already runs it logs a warning, and its replicas start more slowly.

A host compares each cache with its checksums when it starts and every 5 s, and builds it again if it is
damaged or the JDK was upgraded. After a failed training run it tries again every hour.

On any failure, a replica logs one line that starts with `replica:` and exits with status 1. Its
wormhole then starts a new incarnation.

## The start-up cache of a large shard

A shard of 60 groups of 4 GiB gets a largest heap of 42 GiB, in which the JVM cannot compress references. It then refused the archive, which was trained with 768 MiB. A limit of 31 GiB would have
kept one archive, but a state with the longest keys needs more. So above 31 GiB the training run and the replicas both get `-XX:-UseCompressedOops`, and the flag is part of the cache's stamp.
On JDK 25, a small program with a heap of 43 GiB refused its cache without the flag and used it with the flag. No such replica was timed.
