# New commands expired behind a backlog of expired ones

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 150 expired commands and a round trip of 50 ms, a new command was reported `expired`
after 30 s.

**Cause.** Each expired command took three round trips in sequence: claim, result and acknowledgement.

**Fix.** A claim's agreed time shows which of the waiting commands have expired. `ExpiredCommands` submits
their claims and results together. One acknowledgement covers up to 32 waiting events.

**Cost.** The results of such a batch may be recorded out of order.

**Test.** `GatewayCommandOrderTest.backlogOfExpiredCommandsTakesFewRoundTrips`.
