# A busy replica compiles its hot code before its first message

**Problem.** A cold cell collapsed under its ordinary load. Two shards at 1,300 messages/s on 9 cores had 93% late in their first 12 s. The threads' times showed three causes:

- C1 ran at nice 10, like C2, and waited for a core 24 times as long as it ran. The ordering threads meanwhile interpreted.
- Nothing was compiled before the first message, since only traffic makes a method hot.
- The [I/O threads](io-threads.md) started, and never ended. That is fixed in [the CPU time of a cell](cpu-of-a-cell.md).

## Design

It applies from 64 substations in a shard. A smaller shard starts as before.

| part | job |
| --- | --- |
| `CompilerPriority` | leaves C1 at nice 0, and has `renice` lower C2 to 19. The JVM has one option for both. |
| the long training run, on JDK 25 | orders about 640 requests, until C2 has compiled their code. The start-up cache then holds the hot methods and their profiles. It takes about 10 s more, once for each image, so its timeout is now 5 minutes. |
| `-XX:+AOTCompileEagerly` | has C1 compile each such method once its classes are initialized. C2 later takes the stored profile, so the slow code that collects profiles is skipped. |
| `ProjectClasses` | initializes the replica's classes at its start. Otherwise the first request would do that. |

JDK 17 gets only the first part. The application's classes have a loader of their own, and are not in the cache.

## Measurements

All are single runs on 9 cores of a machine that ran other work, with the load generator and the wormholes on the same cores. The traffic begins when the clients have connected.

One run with different options in each slot, whose training stopped at tier 2. The figure is a slot's ordering threads in the first 11 s, in µs a message:

| slot's options | CPU |
| --- | --- |
| as before, in two slots | 303; 299 |
| C1 at nice 0 alone | 225 |
| eager compilation alone | 202 |
| both, in three slots | 194 to 196 |

Whole cells:

| variant | late | the last late second | p99, ms | C1's time in a replica, s |
| --- | --- | --- | --- | --- |
| `a9a1bfa9`, 12 s | 14,596 of 15,653 | all | 10,076 | not recorded |
| training to tier 2, 12 s | 3,844 of 15,653 | 6 | 985 | 2.8 |
| the same with earlier profiling, 20 s | 3,768 of 25,931 | 10 | 776 | 2.8 |
| training to C2, with handshakes, 20 s | 1,618 of 25,931 | 4 | 486 | 2.6 |
| the same without handshakes, and C2 at nice 19 (`5cfe2e09`), 20 s | 858 of 25,931 | 4 | 261 | 2.0 |

**The target is missed:** those cores are still saturated for 4 s, and 3% are late. The load generator and the wormholes start cold too. `ready` does not wait for the compilers, and no successor's first votes were timed alone.
The price is 0.5 to 1 s more of C1 in each start, and a warm replica is as fast as before.

## What failed

- **An empty record.** The training run passed `-XX:-AOTReplayTraining` on to the JVM that assembles the cache, which then dropped the record without a warning. One comparison of 7 slots measured only noise.
- **Training to tier 2** is faster, but left the ordering threads 15% slower in seconds 35 to 55. By default such a method waits 50,000 calls for its profile.
- **Compiling the handshakes ahead** doubled C1's time, to 4 s in a replica's first minute, and a successor's handshakes cost no less.
- **`-XX:+SkipTier2IfPossible`** interprets until C2 is done, and cost the ordering thread 13% more in its first minute.
- **`Process.onExit().join()` hung 4 of 7 replicas at their start.** A replica's common pool has no thread. JDK 25 raises its parallelism for `CompletableFuture`, but the provider's self-test has left a task in a queue, and a second task there starts no thread.
  A program of one line reproduces it. `waitFor` needs no pool.
