# An operate was written although its select had expired unsent

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** After an old `select off`, `select on` expired in the queue, and `operate on` succeeded.
The outstation got `select off`, `execute on`.

**Cause.** The connection remembered only which points were selected, and a select that ended at its claim did
not clear the entry.

**Fix.** `ConfirmedSelections` keeps the confirmed command. Every later command to the point removes it. An
operate also needs its console, type and value, and a select that had not expired when the operate was sent.

**Test.** `GatewayCommandOrderTest.doesNotOperateAfterItsSelectExpiredUnsent`.
