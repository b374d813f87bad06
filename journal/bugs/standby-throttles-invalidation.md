# With a standby and a hung outstation, the group stream kept good quality

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation accepted TCP connections but confirmed no STARTDT. After 75 s, 5,168 of 6,000 points were still good in the group stream. Reads were correct.

**Cause.** The lease holder counted as publishing while it waited for the outstation. Since [an earlier fix](invalidation-delays-takeover.md) the standby yields too,
so both invalidated 64 points every 10 s on an idle link.

**Fix.** A holder that has loaded its state and has waited 1 s for the confirmation of STARTDT no longer counts as publishing.

**Cost.** If that confirmation takes over 1 s, one page of invalidations can precede the connection's first updates.

**Test.** `GatewayTakeoverTest.leaseHolderInvalidatesPointsWhileStartOfDataTransferIsUnconfirmed`.
