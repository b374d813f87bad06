# During an event backlog, a repeated select blocked all commands

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** While events kept the outstation's window full, a select that equalled an earlier one got no result until they
ended. Its operate was never sent, and another command expired.

**Cause.** A confirmation that may be a copy waits 0.5 s for a contradiction. Time with a full window did not count, for up to
10 minutes, although frames kept arriving.

**Fix.** That wait ends after 2 s at the latest, for every action. The wait for a prompt termination is unchanged, since the
termination ends it.

**Cost.** If the outstation sends a copy, and a full window holds its refusal back for over 2 s, the result is `succeeded`. That widens
[b12-copy-of-confirmation](b12-copy-of-confirmation.md), which is open.

**Test.** `GatewayConfirmationTest.repeatedSelectCompletesWhileReceiveWindowStaysFull`.
