# Loads of the application after each checkpoint stalled all clients

**Found by.** An independent tester (a model), as a regression of [the fix for differing step counts](step-count-loses-confirmed-writes.md). No release had it.

**How it showed.** With Jackson in the jar, 8% of 1,000 calls a second were late. With Guava and Bouncy Castle too, one console that wrote 300 rows of 64 KiB a second
stalled another for up to 10 s, and the group was `degraded`.

**Cause.** The snapshot could only compare the JDK's objects, so nearly every library made the replica load the application again after each checkpoint. That
discarded its compiled code. A writer causes a checkpoint for every 12 MiB, faster than a load, and paid nothing for it.

**Fix.** The snapshot reads and writes the fields of the JDK's classes on an allowlist (`JdkContents`), as it does the jar's. That restores a table's capacity, a view and
a format exactly, which the [earlier reset through their methods](partial-reset-gives-wrong-answer.md) did not. The caches are still equal after each checkpoint.
If a load remains necessary, each client pays for the share of a checkpoint that its bytes cause. That price only delays, so it may differ between replicas.

One run each, on JDK 25 and 32 cores that other work also saturated:

| load | before | after |
| --- | --- | --- |
| Jackson, 1,000 calls/s | 2,881 of 37,000 late, at most 732 ms | none late, at most 168 ms |
| 50 calls/s beside the writer | 622 of 622 late or failed, at most 10,018 ms | none of 750 late, at most 148 ms |

**Cost.** A reset takes about 2 ms with Jackson, and 15 ms with Bouncy Castle's provider. Jackson's first call after it takes 10 to 40 ms. The access to the fields
needs `sun.reflect.ReflectionFactory` and one private constructor, which JDK 17 and 25 have. A JDK that gives an accepted class a field of another class causes loads again.

**Test.** In `InstanceReplacementTest`: `resetsJacksonWithoutLoadingItAgain`, `resetsACacheAtACheckpointAndKeepsLocalCallsOutOfIt` and
`leavesTheSystemPropertiesOutOfAReset`. `WorkLimitsTest.chargesAWriterForTheLoadThatItsCheckpointForces`.

## What is still open

An application that keeps another object of the JDK in a field, such as a `Cipher`, is still loaded again, and a call can wait for that. With the price alone, 358 of
750 calls beside the writer were late, by up to 5,769 ms, and the group stayed `healthy`. The replica's log names the class.
`InstanceReplacementTest.resetsACipherWithoutLoadingItAgain` was expected to fail.

## Options that failed, on paper

| option | why not |
| --- | --- |
| Reset only at some checkpoints, or at the entry that admits a joiner | A joiner, and every member after a power failure, replays the entries after a checkpoint with empty caches. It could reject a call that clients had seen confirmed. |
| Always have the next instance loaded | Its code is still interpreted, and a call to warm it up would fill its caches. |

**Outcome.** Fixed by [verified execution](../worker-process.md). Caches no longer need to be equal, so a checkpoint neither resets nor loads anything.
