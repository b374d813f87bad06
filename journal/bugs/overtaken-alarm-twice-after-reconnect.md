# An inferred alarm was raised again by its report after a reconnection

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An interrogation overtook the reports `intermediate` and `on`, and raised `on`. The connection ended between
the two, and the second raised `on` again, unflagged.

**Cause.** The point's row forgot its inferred alarm at any report, also that of an earlier change.

**Fix.** The row keeps the inferred value until a report has it, and that report is a possible repeat. Two related gaps were
closed: a polled change that undoes a possible repeat has the flag, and `watch` prints the flag in the group stream too.

**Cost.** 8 bytes in the row of such a point.

**Test.** `GatewayReplayTest.flagsReportOfInferredAlarmAfterEarlierReportAndRestart` and
`lateReplayOfInferredAlarmIsFlaggedAndNotStoredAsGood`; `GridJsonTest`.
