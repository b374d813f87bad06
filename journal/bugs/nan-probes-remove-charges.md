# NaN probes removed a large method's allocation charges

**Found by.** An independent tester (a model).

**How it showed.** A method of 36 KB with 12,000 double operations allocated 2 GB. The message was not rejected, and the group lost all its members.

**Cause.** The NaN probes of commit 5a27bc64 took the method past 64 KiB. `JarInstrumenter` then omitted its allocation and call charges too, although they fit.

**Fix.** The commit is reverted, since it also [disabled compilation](nan-probes-disable-compilation.md).

**Cost.** [The bits of a NaN depend on compilation](nan-bits-depend-on-compilation.md) again.

**Test.** `NumericMethodTest.chargesTheAllocationOfALargeMethod`.
