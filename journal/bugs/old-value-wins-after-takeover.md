# After a takeover, a closed breaker read as open with good quality

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The standby's own queue replayed 1,200 alarms behind its interrogation. The oldest were
stored, and the newest 1,024 were dropped as replays.

**Cause.** Reports were stored in their order of arrival, and a dropped one left no trace.

**Fix.** The first interrogation waits for the backlog. A report whose time tag precedes the point's last is
stored as `not_topical`, and raised as a possible repeat. That, and a dropped report that differs from the
published value, cause an interrogation.

**Cost.** The first interrogation is 0.2 to 10 s later. After a clock is set back, a point is `not_topical`
from its next report to the interrogation.

**Tried and failed.** On paper: ignoring a report with an older time tag. It loses every change after a clock
is set back.

**Test.** `GatewayReplayTest.oldEventOfSecondQueueDoesNotOutlastRecognizedNewerOne`; `GatewayModelTest`.
