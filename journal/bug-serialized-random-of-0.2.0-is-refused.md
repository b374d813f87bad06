# A serialized `Random` of 0.2.0 is refused (open)

**Found by.** A developer (a model), while converting the jars of 0.3.0.

**Cause.** Instrumentation replaces `new Random()` with `UnseededRandom`, so that class's name and `serialVersionUID` enter an application's rows. It had no declared
`serialVersionUID`, and its computed one changed in 0.3.0. Moving it to the package of the module `worker` would have broken the rows of 0.3.0 too.

**Done.** The class keeps its package, and declares the value of 0.3.0. A class has only one, so the rows of 0.2.0 stay refused, as they were in 0.3.0.

**Not done.** The upgrade could replace those 8 bytes in place. It would have to search every row, would miss compressed ones, and would break an application's own checksums.

**Test.** `SerializedRandomTest`.
