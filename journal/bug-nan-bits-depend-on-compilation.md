# The bits of a NaN depend on compilation (partly open)

**Found by.** An independent tester (a model).

**How it showed.** After 4 rebuilds, a confirmed NaN was later read with another sign bit, and the group raised `diverged`.

**Cause.** An operation on two NaNs returns one of them, and interpreted and compiled code choose differently. `putDouble` exposes the bits.

**Fix.** `NanInstrumenter` makes a NaN canonical where it is computed: after each arithmetic instruction, and after the JDK's common numeric methods.
Doing so where the bits are read would also change a NaN that an application only copies from a message, and would miss bulk copies and `VarHandle`s.
The grid application encodes through `doubleToLongBits`, so its results are unchanged. An upgrade replays logged entries with the release's own jar.

**Cost.** A comparison after each floating-point operation, which is no step. A computed NaN that had its sign bit or a payload now has neither.

**Still open.** The JDK's result keeps its bits if the method is called through reflection or a method handle, or is not on the instrumenter's list, such as those of
`java.awt.geom`, or `DoubleAdder` called as a `Number`. A method that the probes would take past 64 KiB gets none.

**Test.** `CallBudgetTest.storesEqualBitsForEveryComputedNan` and `canonicalizesOnlyComputedNans`. `canonicalizesANanThatAReflectiveCallComputes` is expected to fail.
