# After a takeover, replayed scans raised false alarms

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs.

**How it showed.** An outstation with an event queue for each gateway queued 5 changes of a point, and a scan of it each second. After a kill of the active gateway
there were 13 alarms, none with `possible_repeat`.

**Cause.** Differing cyclic values were withheld only while an unacknowledged report was due. A busy gateway had hidden that by not committing its acknowledged count,
until [that was fixed](awaited-replay-freezes-cyclic-values.md). An idle one always had the defect, so reverting that fix would not remove it, and would lose alarms.

**Fix.** They are also withheld once acknowledged reports are being replayed, until the last has arrived. Any other cyclic change within the replay timeout is a possible
repeat, and so is the polled change that reverts it. The case gives the 5 alarms and 2 with `possible_repeat`.

**Cost.** A real cyclic change in a connection's first 5 s has `possible_repeat`, if the substation has had an alarm. The row does not record such an alarm as inferred, so
the report of that change is raised too if it arrives only on the next connection.

**Still open.** The 2 flagged alarms come from a scan that precedes the first replayed report. On arrival it has the frame of a new change. Withholding it would lose a
pulse that only scans show, after each reconnection to any outstation. Deferring it would block the window that the deciding report needs, or acknowledge an uncommitted
alarm. Neither was built. A scan that is replayed after the timeout, over 5 s after the last replayed report, still raises an unflagged alarm.

**Test.** `GatewayReplayedScanTest`. Its `scanBeforeFirstReplayedReportRaisesNoAlarm` is expected to fail.

**Outcome in 0.4.0.** Such an alarm now always has `possible_repeat`. IEC 104 cannot tell a queued value from a change. See [the gateway as a pipe](../gateway-pipe.md).
