# Shared machine code

## Problem

A replica needs 75 µs for a request with warm caches, and up to ten times that in a cell
([short-path.md](short-path.md)). We guessed that most of the difference arises because each of a host's 60 JVMs has its
own copy of the compiled code. One executable, shared through the page cache, would then remove it.
**The guess was wrong: sharing saves 8 to 15% of the ordering thread's time.** With the compiler gone too, a replica
needs 17 to 25% less CPU. The JVM stays.

## Method

[experiments/shared-machine-code](../experiments/shared-machine-code/README.md) compiles the real replica with GraalVM
Native Image 25.0.2, including the instrumented grid application and the Corretto provider. The executable has 35 MB and
takes 76 s to build. It runs in the usual sandbox, and groups that mix it with JVMs pass the benchmark's checks.

`shared` replicas run one file. `private` ones each run a copy, which separates sharing from the quality of the code.
"Paired" variants ran in the same groups at once. All figures are from one 8-core AMD EPYC virtual machine with 32 MiB of L3
cache, which also ran the 7 wormholes and the generator. Each group got 83 messages/s. Each figure is one run.

## Results

CPU in ms for one message at one replica, over the last 30 s or so of a minute's load:

| run | measure | JVM, C1 | private | shared |
| --- | --- | --- | --- | --- |
| 56 replicas, paired | ordering thread | 0.59 | 0.58 | 0.54 |
| | its user time | 0.38 | 0.37 | 0.32 |
| | process | 0.66 | 0.60 | 0.55 |
| 56 replicas of one variant | ordering thread | 0.58 | 0.61 | 0.52 |
| | its user time | 0.37 | 0.39 | 0.30 |
| | process | 0.66 | 0.63 | 0.54 |
| 35 replicas, paired, twice | ordering thread | 0.79, 0.74 | 0.74, 0.70 | 0.63, 0.60 |
| | its user time | 0.52, 0.49 | 0.48, 0.47 | 0.38, 0.36 |
| | process | 0.86, 0.80 | 0.76, 0.71 | 0.65, 0.61 |
| the same with `-O3` and most classes initialized in the build | ordering thread | 0.82 | 0.79 | 0.69 |

Private native code is at most 6% faster than C1's, so the ordering thread's gain is mostly from sharing. It is no larger with 56
sharers than with 12. The rest of the process's gain is the JVM's compiler and collector threads; the executable collects
on the ordering thread. We suppose that private data and cold TLBs and branch predictors cause the remaining
misses, but had no counters to confirm it.

| 56 replicas of one variant | JVM, C1 | private | shared |
| --- | --- | --- | --- |
| PSS of a replica, MiB | 78 | 47 | 21 |
| latency, p50 and p99 in ms | 19.0, 52.8 | 13.1, 27.8 | 10.9, 27.4 |
| messages over 200 ms | 2 | 0 | 0 |
| the report's CPU a message, with wormholes, ms | 6.58 | 7.06 | 6.56 |

The last row shows no gain. The wormholes took 2.7 ms beside native replicas and 2.4 beside JVMs, perhaps since
higher latency makes larger batches.

Collection pauses in ms, as median and maximum, with a young generation of 20 MiB. The executable's default policy, which we
did not tune, made most collections full ones. The JVMs had none.

| run | JVM, young | executable, young | executable, full |
| --- | --- | --- | --- |
| 35 replicas, paired | 13, 53 | 9, 23 | 21, 77 |
| 56 replicas, paired | 21, 90 | 16, 104 | 40, 245 |
| 56 replicas of one variant | 23, 279 | 13, 54 | 30, 139 |

The start gains most. An executable had used under 0.2 s of CPU when the load began, and an idle JVM 1.2 s. After the
paired run's first 20 s or so of load, the totals were 0.8 and 3.0 s.

## Under attack

There is no valid comparison. With `five-attacked-groups.toml`, JVMs passed twice at 11.4 and 11.3 ms of CPU a message. Executables
failed twice: correct members crashed about 70 times without a message, first in the group with forged and garbage frames.
We suspect `SIGPIPE`, since this builder has no signal handling, and `launch` now ignores it. The one run with that
change was lost before its report, so the cause is unconfirmed.

## What adoption would take

- **Applications.** An executable cannot load a jar. `gridcast image build` would compile the replica with up to 16
  instrumented versions, which need renamed packages and a copy of `Probes` each in place of their class loaders. An
  application that uses reflection would need metadata, which breaks programs that work today.
- **Determinism.** Initializers must still run in a fixed order under their budget. The call budget's stack size and the
  normalized exceptions would need checking on a second runtime. The experiment checked none of these.
- **Versions.** An image would contain its JDK and suit one architecture. Each JDK security update would be a rollout, and
  verifying an image against its sources would need reproducible builds.
- **Toolchain.** Whoever builds an image needs GraalVM, gcc and about 4 GB. conda-forge's `graalpy-graalvm` has no
  builder. The Maven jars have one, but neither its C libraries nor a static JDK, so `runtime.c` and the JDK's shared libraries
  replace them. That is unfit for production.
- **Peak load.** The community edition has only the serial collector, and no profile-guided compilation. Busy groups now get G1
  and C2. Their throughput as executables was not measured.

It would remove the start-up cache and most of `JvmProfile`. Reconsider it if memory or the cost of a start becomes the limit.
