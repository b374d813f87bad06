# A takeover raised tagged pulses again after an older acknowledged report

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation, in 2 of 2 runs.

**How it showed.** An outstation had an event queue for each gateway. One point tripped, and 10 others each pulsed with one time tag. After a takeover there were 41
alarms for 21 changes, 20 with `possible_repeat`. It was a regression of [the chatter fix](chatter-taken-for-replay.md).

**Cause.** `ReplayFilter` recognized an older report only by a later one of the same point. The replayed trip was its point's last report.

**Fix.** A dropped acknowledged report also shows a replay once a match with a later time tag follows, since a new change cannot precede a committed report. The case
gives 21 alarms.

**Cost.** The rule assumes one clock. With a stopped clock for each point, a dropped match at one point drops new pulses at points with later time tags, as before the chatter fix.

**Test.** `GatewayChatterTest.dropsPulseThatFollowsReplayOfOlderReportOfAnotherPoint`.
