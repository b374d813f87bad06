# A resumed stream skipped the alarms of a group that its id lacked

Found by an independent tester (a model). Fixed.

**Symptom.** A client that disconnected before every group had started resumed that group at the present, and no event said so.

**Cause.** A group without a position was taken for a new subscription. A stream could also end before its first id.

**Fix.** Any cursor but `FleetCursor.START` comes from an earlier subscription, so a group that it lacks starts with a `gap`. That needs no new format, and covers the ids of
0.4.0. A stream begins with an id, and no longer with a blank line, which resets the id in a literal implementation of server-sent events.

**Rejected.** Resuming at the subscription's start time: a group that never answered has given no agreed time, and another cell's is not comparable.

**Cost.** The gap counts all earlier events. A group that the user adds to a selection also gets one.

**Tests.** `StreamInterfacesTest.resumingWithoutAPositionOfTheGroupReportsAGap` and `firstIdOfAStreamPrecedesItsStartAndResumesWithAGap`.
