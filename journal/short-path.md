# The replica's short path

## Problem

In `cell.toml` a group's 7 replicas cost about 7 ms of CPU a message, and each allocated 16 KB. The goals
were 3 ms for the whole cell, and 1 KB. **Both are missed.** All figures are from JDK 25 on 8-core AMD EPYC
virtual machines. "Paired" means that the slots of the same running groups had different options
(`experiments/short-path/compare-options`, 5 groups at 83 messages/s each). Slots with equal options then
agree within 2%, while whole runs differ by 20%. Each figure is one run unless it has a range.

## The floor

`experiments/short-path/prototype` is a lean fault-free path with real TLS, sockets, syncs and a cell log. It has
no grid application, subscribers, checkpoints, proposals or attackers. At 60 groups and 5,000 messages/s on 7 hosts:

| variant | CPU, ms a message | wake-ups at a replica |
| --- | --- | --- |
| Gridcast at `bbc4acf`, no faults or rebuilds | 6.1 | |
| prototype: C1, `fdatasync` | 3.2, 3.0 | 4.2 |
| C1, shared flush | 2.8, 2.8 | 2.7 |
| tiered, shared flush, compilation not counted | 1.9, 2.1 | 2.7 |

So under C1 the goal equals the floor, before any application or attack.

## Roofline

A lone message needs this at each replica:

| step | system calls | sleeps |
| --- | --- | --- |
| receive the request | `epoll_wait`, `read` | 1 |
| make it durable | `pwrite`, `fdatasync` | 2 to 3 |
| vote | `write` | |
| receive the commit, and reply | `epoll_wait`, `read`, `write` | 1 |

The path has one read and one write for each frame, and no empty read. A message still takes the ordering thread
0.8 ms: 53% in compiled Java, 39% in the kernel, 3% in the JVM and 2% in the cryptography library. The kernel's part
alone is 2.2 ms over 7 replicas. With warm caches a request costs 75 µs ([peak-load.md](peak-load.md)). The
rest is consistent with about 5,000 cache misses of 90 ns in Java; these machines have no counters to confirm it.
Each process has its own copy of the compiled code, so 60 replicas evict each other.

The profile of user time is flat:

| part | share |
| --- | --- |
| TLS records, two thirds of it in the cipher and its Java wrappers | 21% |
| applying, of which the grid application is 7 | 22% |
| writing and syncing the batch log | 9% |
| decoding, hashing and admitting the request | 11% |
| the wormhole's socket and its notices | 9% |
| subscriptions | 5% |
| dispatch stubs and subtype checks, within all of these | 10% |

Without fewer wake-ups a message, or code that processes share, no change gains more than a few percent.

## Kept

| change | its own gain |
| --- | --- |
| The sandbox shows `/sys/kernel/mm/transparent_hugepage`. Without it the JVM ignored its option. | 5, 10 and 11% of the ordering thread, paired; 3 MiB more |
| `SweeperThreshold=100` | no full collection for the code cache; they took 33 to 499 ms in `cell.toml` |
| 48 MiB more allowance in `HeapGovernor`; a young generation of 20 MiB | its full collections came every 1 to 3 minutes and took 26 to 238 ms; a young one every 16 s, not 5 to 10 |
| A pre-touched heap | median young pause 15.5 to 12.2 ms, and of the first two 91 to 51, paired; 9 MiB more at first |
| Promotion after one copy | 12.2 to 9.2 ms, and 51 to 38, paired |
| The benchmark's uninfected replicas no longer decode each request twice. | it was up to 5% of their user time |
| A verifier keeps its imported key. | importing was 6% of allocation under overload |
| Checkpoints are examined only after a change. | they were 1.0% of user time |
| Sockets use one direct buffer for each thread. | the JDK's lookup was 0.8% |
| The history is hashed in blocks of 2 KiB. | one hash in place of about 40 |
| Usages reach the store at a checkpoint, as sessions and streams already did. | they were 1.5% of allocation |
| A stream's newest page stays decoded. | decoding it was 3% of allocation |
| Requests and events are encoded at their exact size; timers use a heap. | one copy of the payload each; no allocation for a deadline |
| The host reads a replica's I/O counters once in a poll. | 2 file reads in place of 4 |

The rows from the benchmark's replicas on are shares of a profile or counts, below what whole runs resolve. With
`cell.toml`'s attacks on 5 groups for 140 s, none of 51 replicas had a full collection. By calculation a member still has
one after 15 to 20 minutes, and a busy one sooner; the serial collector cannot make it short.

## C2

We expected tiered compilation to be the largest gain, as it was in the prototype. Paired with C1, which
compiles for 0.9 to 1.2 s:

| variant | ordering thread after 70 to 120 s | compilation by then |
| --- | --- | --- |
| tiered, defaults | +16% | 3.5 s, unfinished |
| tiered, C2 after 1,000 calls | +6% | 6.1 s, unfinished |
| the same with little inlining and few loop optimizations | -6% | 3.9 s, unfinished |
| the same after 250 calls | -21 to -27% | 3.5 s; 6.4 s if loops also trigger it |
| the same, C2 only for TLS, NIO and the provider, with default inlining | -4% | 4.8 s |
| tiered, replaying the profile of a training run of 2,000 messages | -9% | 2.5 s |
| C2 without tiers after 500 calls, little inlining | -22 to -25% | 2.5 s |
| the same with moderate inlining | -28 to -32% | 3.2 to 3.6 s |

The first three rows ran on a saturated machine. Profiling code writes to more cache lines, and is 40% slower
than plain C1 code, so default thresholds keep a replica slow for minutes. With a replayed profile, what the training
did not make hot stays in C1 code with counters. Without tiers, a cold start saturated the machine for 35 s,
because interpreted replicas starved their own compilers. The start of an attack costs another 1.2 s of recompilation.

The two best then ran in one `cell.toml`, each on its own hosts. Cores a host in the measured time:

| variant | ordering | compiler | sum |
| --- | --- | --- | --- |
| C1 | 3.66, 3.63, 3.90 | 0.33, 0.32, 0.44 | 3.99, 3.95, 4.34 |
| C2 without tiers | 2.57, 3.13 | 1.23, 1.33 | 3.80, 4.46 |
| tiered, C2 after 600 calls | 2.96, 2.84 | 1.44, 1.32 | 4.40, 4.16 |

C2 gains nothing under attack, and costs 1 to 2 more cores a host in the first two minutes after a cold start.
In a `one-group.toml` of 40 s its p99 was 13.3 and 10.6 ms, against 7.0. Those are the times when latency is at risk,
so C1 stays. By calculation, C2 saves about 15% over a fault-free life of 21 minutes. For that case, put a line of
`experiments/short-path/compilers.txt` in `GRIDCAST_REPLICA_JAVA_OPTIONS`.

## No gain

| change | ordering thread |
| --- | --- |
| pinning each ordering thread to a core, alternating every 20 s | within 3% |
| `ArchiveRelocationMode=0` | 0 to -3%, and 8 MiB less; address randomization stays |
| more inlining in C1 | -1%, for up to 1.9 s more compilation |
| less inlining in C1 | +10% |
| compile thresholds × 0.1 | -1% |
| huge pages for `malloc`; no inline caches; smaller code alignment; JDK 17 | each within 3% |

Not built:

- **A record layer of our own** after the JDK's handshake. The JDK's TLS classes are 7% of user time, and the
  cipher's 14% would stay. That does not justify new cryptographic code.
- **Cheaper handshakes.** They take 0.45 cores a host in `cell.toml`, over half of it in the attackers' own
  processes. Their profile is flat: no step has more than 8%. Refusing a key that the peer merely claims would
  stop only an attacker who does not lie.
- **Decoding in place.** All decoding is under 3% of user time, and the application's interface gives each call
  its own arrays.

## Allocation

`gridcast bench` reports `allocated_bytes_per_message`, from the JVM's count for each ordering thread. It is about
7.8 KB in `one-group.toml`, and 9.4 KB in a `cell.toml` of 100 s (`55e538c`). The JDK's TLS classes and the provider alone
allocate over 1 KB a message. Young collections take 1 to 2% of a replica's CPU, which bounds what the goal would gain.
