# The bits of a NaN depend on compilation (open)

**Found by.** An independent tester (a model).

**How it showed.** After 4 rebuilds, a confirmed NaN was later read with another sign bit, and the group raised `diverged`.

**Cause.** An operation on two NaNs returns one of them, and interpreted and compiled code choose differently. `putDouble` exposes the bits.

**Fix.** None was attempted, for lack of time.

**Test.** `CallBudgetTest.storesEqualBitsForEveryComputedNan` is expected to fail.
