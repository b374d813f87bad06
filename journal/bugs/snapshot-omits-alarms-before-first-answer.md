# A snapshot omits the alarms before a group's first answer

Found by an independent tester (a model), in a check of [the fix for unlisted points](resumed-snapshot-omits-alarms.md). Fixed for a running follower, and **open** for one that restarts before that answer.

**Symptom.** `watch --snapshot` started while its group was down. A point tripped and reset before the follower's first answer. It printed the point's state, and neither alarm nor a `gap`.

**Cause.** A snapshot's stream began at that answer. A group that a resumed cursor lacks still does.

**Fix.** `StartLocator` now finds the subscription's start for a snapshot too. The updates that the snapshot includes are dropped as before.

**Cost.** A snapshot begins after that search, which takes a few round trips.

**Tried for the restart, and not kept.** Starting such a group with a `gap`, as without a snapshot, passes the test below. But any restart before all groups have started then reports a gap of all earlier events,
also when nothing was missed. `FleetIT` requires that such restarts have none, as in release 0.4.0. An exact answer needs the start time in the cursor, which is a new format,
and [a group that never answered has given no agreed time](resume-loses-alarms-of-omitted-group.md).

**Tests.** `LapsedSnapshotTest.alarmBeforeTheFirstAnswerPrecedesTheSnapshot` failed before. `groupThatTheCursorLacksHasAGapBeforeItsSnapshot` is expected to fail.
The script `clients/snapshot-omits-alarms-before-first-answer` has one running follower and two that resume, so it still exits with 1.
