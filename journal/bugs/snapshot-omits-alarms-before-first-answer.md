# A snapshot omits the alarms before a group's first answer

Found by an independent tester (a model), in a check of [the fix for unlisted points](resumed-snapshot-omits-alarms.md). Fixed for a running follower, and for one that restarts after `unreachable`. A later change fixed it for a cursor that has neither a position nor an outage of the group.

**Symptom.** `watch --snapshot` started while its group was down. A point tripped and reset before the follower's first answer. It printed the point's state, and neither alarm nor a `gap`.

**Cause.** A snapshot's stream began at that answer. A group that a resumed cursor lacks still does.

**Fix.** `StartLocator` now finds the subscription's start for a snapshot too. The updates that the snapshot includes are dropped as before.

**Fix for a restart.** A cursor lists the unreachable groups. One of those that has no position starts with a `gap`, which ends at the new subscription's start. A restart among healthy groups has none.

**Cost.** A snapshot begins after that search, which takes a few round trips. The gap counts all earlier events, also if none was an alarm.

**Tried for the restart, and not kept.** Starting such a group with a `gap`, as without a snapshot, passes the test below. But any restart before all groups have started then reports a gap of all earlier events,
also when nothing was missed. `FleetIT` requires that such restarts have none, as in release 0.4.0. An exact answer needs the start time in the cursor, which is a new format,
and [a group that never answered has given no agreed time](resume-loses-alarms-of-omitted-group.md).

**Rejected**, by reading. Starting at the oldest event would repeat the alarms from before the first subscription, and read the whole stream. The other groups' positions advance, so they do not date the start.

**Tests.** `LapsedSnapshotTest.alarmBeforeTheFirstAnswerPrecedesTheSnapshot` and `groupThatWasUnreachableBeforeItsFirstAnswerResumesWithAGap` failed before. `groupThatTheCursorLacksHasAGapBeforeItsSnapshot` failed until the change below.
The script `clients/snapshot-omits-alarms-before-first-answer` has one running follower and two that resume. That over HTTP has an id from before `unreachable`, so it still exits with 1.

**Closed.** While only some groups have started, the cursor holds the subscription's start, in the agreed time of the first group that answered (`SubscriptionStart`). A restart asks that group how long ago this was,
and searches the other streams for the same duration, so no two cells' clocks are compared. If that group is silent or in another epoch, or the cursor has no start, the others begin with a `gap`.
So does a group that a restart adds to the selection. `restartBeforeAGroupHasStartedGivesItsAlarmsOrAGap` tests both outcomes.
