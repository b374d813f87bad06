# On a busy link, a repeated command has no result for minutes

**Open.** Found by an independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it shows.** Cyclic telemetry keeps the outstation's window full. The outstation refuses two equal commands at once. The second had no result after 43 s, and
`command --wait` printed `unknown`. By the code, a repeated success at an outstation without terminations waits in the same way, for up to 10 min or until the next command.

**Cause.** The second refusal may be [a copy](b12-copy-of-confirmation.md), so it waits for a contradiction. That wait excludes the time in which the window is full.

**Why it is open.** No fix was built. Until the contradiction, an outstation that sends a copy and queues its genuine response behind its telemetry sends the same frames. A bound
in real time would give that command a wrong result, or this one `unknown` in place of a late, correct one.

**Test.** `GatewayBusyLinkTest.repeatedRefusalHasResultWhileReceiveWindowStaysFull`, expected to fail.

**Outcome in 0.4.0.** Fixed. No command is deferred, and the timeout runs in real time. See [the gateway as a pipe](../gateway-pipe.md).
