# A command during a slow interrogation was executed and reported unknown

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 4,000 points at 64 kbit/s, the confirmation timed out, and the connection was reset.

**Cause.** The confirmation waited behind the outstation's window, which the gateway opens only as frames
commit.

**Fix.** The confirmation timeout does not count while that window is full, for up to 10 minutes.

**Cost.** The result, and any next command, wait for the interrogation if the outstation sends in order.

**Tried and failed.** On paper: acknowledging interrogated frames on receipt. It breaks the promise that an
acknowledged frame is committed, and the next event would wait behind all of them for longer than t1.

**Test.** `GatewayConfirmationTest.confirmationTimeoutExcludesWaitForReceiveWindow`.
