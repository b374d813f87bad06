# A refused command succeeded from its predecessor's late responses

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With `--await-termination` on a slow link, a command was given up behind an interrogation. The outstation accepted it and refused
the next, equal one, whose result was `succeeded`.

**Cause.** The late confirmation counted as the next command's possible copy, and with that option any termination made the gateway accept it.

**Fix.** The first matching confirmation belongs to the command that was given up. With that option too, a termination counts only if no earlier command is owed one.

**Cost.** If the outstation never answers the first command, the next equal one is `unknown`, and the connection is reset.

**Test.** `GatewayConfirmationTest.lateResponsesToAbandonedCommandDoNotDecideEqualCommand`.
