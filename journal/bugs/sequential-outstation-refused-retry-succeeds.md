# At a sequential outstation, a refused retry was `succeeded`

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The outstation took 7 s for each command, one at a time. The first of four equal commands was abandoned during a backlog. The outstation refused
the fourth, whose result was `succeeded`.

**Cause.** A retry's timeout counted from its write, although the outstation was still busy with its predecessor. That timeout causes no reset, so the retry's
confirmation arrived when none was expected any more, and decided the next command.

**Fix.** An ignored confirmation restarts the timeout of the retry in progress, and that of each later command that was already given up. A reset was not used, since it
[can lose alarms](busy-link-keeps-retries-unknown.md).

**Cost.** A retry can wait longer for its result. A queued command still ends that wait at half of its lifetime.

**Limit.** A confirmation that follows its predecessor's by more than the timeout is still treated like a [copy](b12-copy-of-confirmation.md).

**Test.** `GatewayRetryTest.confirmationFromSequentialOutstationDoesNotDecideNextRetry`.
