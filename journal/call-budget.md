# A budget on application calls

Version 0.4.0 keeps only the counters and guards of this design: see [the worker process](worker-process.md).

## Problem

On a `dev` cell of 0.1.0, a view on which the application loops kept the group from ever starting, and one call of
`Instant.now` stopped all replies. A class whose initializer fails gave `ExceptionInInitializerError` at its first use
and `NoClassDefFoundError` afterwards, so a successor and an old member answered differently.

## Options

| option | verdict |
| --- | --- |
| a timeout | members disagree on a call that ends near it |
| instrumenting when the replica loads a class | ASM in every replica, and its time in every rebuild |
| instrumenting when the image is built | chosen; the stored jar's digest covers the probes |

Only the last was built. One counter holds steps and allocation, so one limit bounds both time and heap.

## What was not obvious

- **Step counts are not equal at all members.** A library such as Jackson fills caches at its first call, and a
  successor's are empty. Charging exact counts to the replicated ledger would make checkpoints differ for an application
  whose results agree. Replicating whole units of 5,000,000 steps was not enough: see
  [what replaced it](bugs/step-count-loses-confirmed-writes.md).
- **The read predictor needs the full limit.** A low one would abort a library halfway through filling a cache, at some
  members only. Instead an expensive prediction suspends predictions for its sender.
- **A probe inside an exception handler can loop**, since javac makes the handler of a `synchronized` block cover itself.
  Handlers are entered through a trampoline outside every try range. The JIT may decline such a method: a loop in a
  `synchronized` block was rejected after 0.9 s, and a plain one after 0.1 to 0.5 s, on a loaded machine.
- **Jackson reads the clock** for the seed of a hash table, so `new ObjectMapper()` was rejected at first. Initializers
  may read clocks, and Jackson's symbol tables may do so in a call.
- **`SecureRandom::nextLong` compiles to a reference to `Random.nextLong`**, so the receiver is checked at run time.
- **`-Xss64m` broke the training run.** Every thread's stack counts against the sandbox's `RLIMIT_DATA`, touched or
  not. Only the ordering thread has the large stack. It holds `(a|b)*` matched against 66 KiB in the interpreter,
  which matters because a real stack overflow ends every member.

The JVM's verifier accepted every instrumented class whose original it accepted, in 18 library jars with 10,441 classes.

## Cost

CPU time of one point update in the grid application, on an in-memory map. Median and range of 5 alternating runs of
2,000,000 updates, on a shared machine with 32 cores:

    java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmn8m -cp 'cli/target/lib/*' \
      experiments/call-budget/UpdateCost.java cli/target/lib/gridcast-grid.jar

| JDK, compiler | plain, ns | instrumented, ns |
| --- | --- | --- |
| 17, C1 | 775 (726 to 856) | 1,145 (862 to 1,175) |
| 25, C1 | 836 (656 to 912) | 1,162 (990 to 1,234) |
| 17, C2 (level 4) | 151 (144 to 177) | 264 (222 to 318) |
| 25, C2 (level 4) | 112 (97 to 157) | 224 (163 to 263) |

Merging the charges of a basic block into one probe should reduce that. It was not tried.
