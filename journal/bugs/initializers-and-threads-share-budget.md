# Nested initializers and other threads shared a budget

**Found by.** A reviewer (a model), from the source.

**How it showed.** A class whose initializer caused another one failed with 60,000,000 steps in each. A parallel stream stayed parallel and a finalizer stayed in place, so both could
run on another thread. A wrong count from that race was not reproduced.

**Cause.** The budget started only for the outer class. `parallelism=0` does not hold once JDK 25's `CompletableFuture` uses the common pool, and the JVM calls finalizers.

**Fix.** Each initializer suspends the enclosing budget. Parallel streams and sorts become sequential, finalizers are emptied, and `fork`, `Cleaner` and the bulk operations of `ConcurrentHashMap` are rejected.

**Cost.** An application that called `fork` is now rejected, as for any other use of a thread.

**Test.** The cases `nested initializer`, `parallel stream` and `finalizer` of `CallBudgetTest`.
