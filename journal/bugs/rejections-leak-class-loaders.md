# Each rejection by the budget leaked a copy of the application

**Found by.** An independent tester (a model), as a regression of [the replacement of a rejected instance](rejection-corrupts-library-cache.md).

**How it showed.** With a constant table of 40 MB and a static `ThreadLocal`, 20 rejections ended all 7 replicas with `OutOfMemoryError`.

**Cause.** The applying thread's map held the value, whose class held the loader, whose static field held the key.

**Fix.** The instrumenter replaces `ThreadLocal` and `InheritableThreadLocal` with `FieldThreadLocal`, which keeps its value in a field. It replaces
`ClassValue` too, whose values in the JDK's classes leaked in the same way. `upgrade` does the same to a jar that 0.2.0 has instrumented.

**Cost.** None measured.

**Test.** `InstanceReplacementTest.unloadsARejectedInstanceThatHasAThreadLocal` and `unloadsAnInheritableThreadLocalOfAnObject`.

Clearing the thread's whole map was rejected on paper. It needs `java.lang` opened to the application too, and drops the JDK's own buffers.
