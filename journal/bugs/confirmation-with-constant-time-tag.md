# A confirmation with a constant time tag was ignored

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** Of on, off, on with time-tagged commands, the third was `unknown`, and the connection was
reset.

**Cause.** A response that equalled an earlier confirmation and differed from its request was always taken for
a copy.

**Fix.** That holds only if the earlier confirmation mirrored its own request's tag. Otherwise it is a
possible copy.

**Test.** `GatewayConfirmationTest.acceptsConfirmationsWithConstantTimeTag`.
