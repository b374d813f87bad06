# After one unanswered command, a periodic command stayed `unknown`

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An equal set point was issued every 4 s, and the outstation left the first unanswered during a backlog. 20 of 20 were `unknown`, although the link
was idle after 12 s. A command to another point was delayed by 5.3 s.

**Cause.** [An earlier fix](slow-confirmation-decides-later-retry.md) expects a retry's confirmation for the rest of its timeout. Each queued command ended that wait
early, and its own confirmation was taken for the retry's. Only selects were deferred to end such a chain.

**Fix.** Any equal command is deferred once the chain has lasted for two confirmation timeouts, excluding periods with a full window. Earlier retries are written at once,
since an `unknown` execute still takes effect. Undoing the earlier fix would restore a wrong answer, and a reset [can lose alarms](busy-link-keeps-retries-unknown.md).

**Cost.** No equal command is written for up to one confirmation timeout. Those that cannot wait are `failed` (not sent) or `expired`. Time-tagged commands avoid that.

**Test.** `GatewayRetryTest.periodicCommandSucceedsAgainAfterBacklog`.
