# A final field that reflection had changed survived a checkpoint

**Found by.** An independent tester (a model) suspected it from the source. A cell with a rebuild reproduced it. No release had the reset in place.

**How it showed.** A call incremented a final field by reflection, and stored the value. A rebuilt replica started from the initial value, the others did not, and the group raised `replica_diverged`.

**Cause.** The [reset in place](../../docs/tasks/applications.md#rules) skipped every final field. Reflection can write those of an object, as libraries that fill an existing object do.

**Fix.** It also restores the final instance fields of the jar's classes. Reflection cannot write static ones, or those of records, lambdas and the JDK.

**Cost.** Each such field counts 48 bytes toward the 64 MiB that a reset in place covers.

**Test.** `InstanceReplacementTest.resetsAFinalFieldThatReflectionHasChanged`.
