# The bits of a NaN depend on compilation

**Found by.** An independent tester (a model).

**How it showed.** After 4 rebuilds, a confirmed NaN was later read with another sign bit, and the group raised `diverged`.

**Cause.** An operation on two NaNs returns one of them, and interpreted and compiled code choose differently. `putDouble` exposes the bits.

**Fix.** One was tried and reverted. Commit 5a27bc64 added a probe that canonicalized the result of each floating-point operation. It
[disabled compilation](nan-probes-disable-compilation.md) and [removed charges](nan-probes-remove-charges.md), so one message could stop a group.
An application avoids this bug by storing a possible NaN through `doubleToLongBits` or `floatToIntBits`.
Not tried: probes only where a value leaves the arithmetic, charged as steps.

**Test.** `CallBudgetTest.storesEqualBitsForEveryComputedNan` was expected to fail.

**Outcome.** Fixed by [verified execution](../worker-process.md). The bits can still differ, but the group then commits one value or rejects the call, and a
rebuilt member applies the committed bytes. `VerifiedExecutionIT` runs the case "NaN bits".
