# A serialized `Random` of 0.2.0 was refused

**Found by.** A developer (a model), while converting the jars of 0.3.0.

**Cause.** Instrumentation replaces `new Random()` with `UnseededRandom`, so that class's name and `serialVersionUID` enter an application's rows. It had no declared
`serialVersionUID`, and its computed one changed in 0.3.0. Moving it to the package of the module `worker` would have broken the rows of 0.3.0 too.

**First fix.** The class keeps its package, and declares the value of 0.3.0. A class has only one, so the rows of 0.2.0 stayed refused, as they were in 0.3.0.

**Rejected.** The upgrade could replace those 8 bytes in place. It would have to search every row, would miss compressed ones, and would break an application's own checksums.

Adding a lenient stream only to the jar that the upgrade converts would have lasted until the operator's next build.

**Fix.** Instrumentation replaces `ObjectInputStream`, also as a superclass, with `RowInputStream`. That accepts any `serialVersionUID` for this one class
if the fields are equal. No row changes, and the worker knows no old number.

`SealedObject`, `SignedObject` and `MarshalledObject` construct their streams inside the JDK. A second pass replaces each call that unwraps them with `WrappedRows.openStream` and `readObject`.
The read stays in the application's code, since the JDK takes the class loader from the stack. The pass follows the digest of the code, so that the backups of 0.4.0 still match their application.

**Cost.** One comparison for each class descriptor. `WrappedRows` repeats the JDK's set-up of a cipher. It applies from the next `image build`.

**Reflection.** The second pass also gives `Constructor.newInstance`, `findConstructor` and `unreflectConstructor` the constructor of `RowInputStream`. That costs one comparison for each such call.
A stream that the JDK constructs by itself, such as through `java.beans.Expression`, stays a plain one. The row is intact, and opens through any other stream.

**Test.** `SerializedRandomTest`. It reads through instrumented code, as an application does; a plain stream cannot accept two numbers. `readsTheRowOfRelease020ByReflection` failed before.
