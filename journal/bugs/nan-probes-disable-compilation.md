# NaN probes took a numeric method past HotSpot's compilation limit

**Found by.** An independent tester (a model).

**How it showed.** A loop over EJML's 5x5 inversion reached the step limit after 11.4 s instead of 92 ms, and raised `application_failed`.

**Cause.** Commit 5a27bc64 added a 3-byte call, which cost no step, after each floating-point operation. The method grew from 5,358 to 10,263 bytes,
and HotSpot compiles none over 8,000.

**Tried.** Omitting the probes from a method that they would take past 8,000 bytes. The inversion was rejected after 53 ms, but a loop over
`CommonOps_DDF6.multAdd` still took 12.8 s and raised the alarm (one run). The tester measured 1.9 s for it without probes, outside a cell.

**Fix.** The commit is reverted.

**Cost.** [The bits of a NaN depend on compilation](nan-bits-depend-on-compilation.md) again.

**Test.** `NumericMethodTest.keepsAMethodBelowTheCompilationLimit`.
