# Each rejection by the budget leaked a copy of the application

**Found by.** An independent tester (a model), as a regression of [the replacement of a rejected instance](bug-rejection-corrupts-library-cache.md).

**How it showed.** With a constant table of 40 MB and a static `ThreadLocal`, 20 rejections ended all 7 replicas with `OutOfMemoryError`.

**Cause.** The applying thread's map held the value, whose class held the loader, whose static field held the key.

**Fix.** The instrumenter replaces `ThreadLocal` with `FieldThreadLocal`, which keeps its value in a field. For jars that 0.2.0 instrumented, and for
`InheritableThreadLocal`, the replica removes the values of the jar's static thread-locals after a rejection, and after it has loaded a spare instance.

**Cost.** One reflective pass over the jar's classes at each of those times.

**Open.** One of those unreplaced thread-locals still leaks if it is not directly in a static field. For `ThreadLocal`, building the image again removes that.

**Test.** `InstanceReplacementTest.unloadsARejectedInstanceThatHasAThreadLocal`. The open case is expected to fail in `unloadsAnInheritableThreadLocalOfAnObject`.

Clearing the thread's whole map was rejected on paper. It needs `java.lang` opened to the application too, and drops the JDK's own buffers.
