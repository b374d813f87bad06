# The worker process

## Problem

In 0.3.0 an application ran on the ordering thread, and correctness needed equal results and equal step counts in every JVM. Six open
bugs showed that this cannot be had, and the last added price rejected a working jar: 4,096 calls of `HexFormat.formatHex` on ranges
of one array were each charged for the whole array. Once the members agree on effects, a call may be killed. Java cannot kill a
thread, so calls moved to a child JVM.

## Decisions

**The channel is on descriptors 3 and 4.** `System.setOut` does not redirect the JVM's warnings, its crash report or
`FileDescriptor.out`, so a shell moves the pipes before it starts the JVM. A cell worked with `-XX:+PrintCompilation` in its workers.
The sandbox forbids Unix sockets, and other replicas could reach a loopback port.

**The ordering thread selects on the pipes.** A reader and a writer thread would add two hand-offs to each read of the state.
`Process` hides its descriptors, so the replica opens the pipes again through `/proc/PID/fd`. The `Process`'s own stream must then be
closed: at the exit the JDK drains it, which would take the worker's last results.

**`setpriv --pdeathsig` ends the worker.** A worker in an endless loop never sees the end of its input. The signal comes when the
parent *thread* ends, so each worker has a thread that waits for it.

**A stack overflow or an exhausted heap is a result, not an exit.** 0.3.0 rejected `new byte[hugeLength]` at once, and an exit would
pause the group for 2 s. If the members disagree, the timeout decides. A heap that fills with small objects takes longer than 2 s,
and ends as a timeout.

**The heap follows `replica_memory_mib`.** The first version inherited the replica's 768 MiB. Under the smallest limit, 1,024 MiB, one
call could then have made every host kill its replica.

**One loaded spare.** With Jackson, Guava, Gson and Kotlin's library in the jar, a load takes about 2 s of CPU time and 85 MiB. A
small jar's worker takes 40 MiB. An aborted call is charged the load, so that its sender is throttled.

**The instrumentation** keeps the loop and depth counters, the guards and the substitutions that change results. `identityHashCode`
relied on the reset at checkpoints, so its counter now restarts from the log index in each call. Deleting the charges silently
disabled the rewrite of `ConcurrentHashMap`'s bulk methods, which needed the operands that the charges had spilled. An existing test
found that.

## What the earlier reproductions found

These ran on a machine with a load average of 40 to 85 on 32 cores. The figure is another client's longest latency.

| case | first version | change | after |
| --- | --- | --- | --- |
| 1,024 calls of 4,750,000 steps | 1,442 ms | One sender could spend the whole second of uncharged warm-up. It now also ends after 8 slow calls. | 429 ms |
| 4 calls that each read scattered rows up to the limit | 2,958 and 3,132 ms | A throttle discarded the result of the call that it exempts, so that call ran twice. The load was also lower afterwards than in the second run. | 847 and 932 ms; 0.3.0 beside it: 392 and 424 |

Scattered reads stay slower than in 0.3.0: each is a round trip, and one call may make 2,500.

A jar that aborted on every sample update made the training run last about a minute, since each abort starts a JVM. A verified jar
now gets one request.

## Where the latency goes

[Another entry](figures-before-0.5.0.md#your-own-application) has the comparison with 0.3.0. The worst gap is the 99th percentile at 83
calls/s, 2.2 times that of 0.3.0. Timed in one replica, from sending a run to its last report, on the loaded machine:

| calls/s | messages to the worker in a run | median of a run | median of a call |
| --- | --- | --- | --- |
| 83 | 2 | 0.47 ms | 11.6 ms |
| 5,000 | 3 | 2.8 ms | 32 ms |

So the guess that the pipe would be the gap was wrong. A call takes two commits, and one that arrives during an open round also waits
for that round's commit. Only overlapping rounds would remove that wait; that was not built.

Huge pages and a pre-touched heap, as the replica has, shortened a run from between 0.56 and 0.63 ms to between 0.48 and 0.57 ms. They
changed no call's median (16.0 and 17.9 ms against 16.0 and 18.2) and cost 14 MiB a worker, so workers do without.
