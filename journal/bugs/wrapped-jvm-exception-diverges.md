# A wrapped JVM exception kept its identity hash

**Found by.** An independent tester (a model).

**How it showed.** A cast failed in a constructor that Jackson called by reflection. The reason held a class loader's identity hash, and 3 members ended at the next checkpoint.

**Cause.** Exceptions were normalized where the jar caught them. Here the JDK caught and wrapped one first.

**Fix.** Each method has a last handler that normalizes what leaves it. In a constructor it starts after the call of the superclass's. The `IndexOutOfBoundsException`
family is normalized too: the messages of `substring` and `charAt` differ between JDK 17 and 25, and reached the application unchanged.

**Cost.** 5 bytes of code and one handler in each method. Index errors lose their text.

**Test.** The cases `wrapped cast`, `future cast`, `substring` and `character` of `CallBudgetTest`.

The first fix passed its test on JDK 17 and still diverged on mixed hosts. JDK 25's reflection reads the stack trace of a `ClassCastException`, and took the
replacement, which was created by reflection, for a wrong argument. The replacement now has no stack trace.

An exception in the arguments of `super(...)` is not covered, since the verifier forbids one handler for both parts.
