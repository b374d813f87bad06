# Copies that no list named were free

**Found by.** An independent tester (a model).

**How it showed.** An endless loop with `new String(bytes, offset, length, UTF_8)` ended all 7 replicas with `OutOfMemoryError`, and each successor too.

**Cause.** The instrumenter listed the methods that are charged by size, so each omission cost 8 steps.

**Fix.** `CallCharges` reverses the default: a call of the JDK pays for its receiver and each argument, and the lists name what costs less. Every method
reference to the JDK gets a bridge, so it pays too. That also charges loops over `Arrays.equals` and `List.contains`, which were reproduced as free.

**Cost.** Calls near their budget may now exceed it. `getBytes` and similar methods pay for both operand and result.

**Test.** `JdkChargesTest` calls over 1,000 public members of the running JDK with large operands, and compares the bytes allocated with the steps. Its first run
on the new rule found `String.join`, `Set.of`, `Pattern.compile` and `transferTo`. `CallBudgetTest` has the loops.

Charging the measured allocation was rejected, since it differs between JVMs. Charging `indexOf` by its receiver would reject an ordinary parser, so
it pays for the distance. A first estimate for `BigDecimal` took the whole buffer of a slice, which made Jackson 4 times as expensive. The verifier accepted every instrumented class of 16 library jars whose original it accepted.
