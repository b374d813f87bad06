# A double transmission raised two alarms without the label

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** One change in types 30 and 1, or 2 and 30, raised two alarms without `possible_repeat`.

**Cause.** The deriver knew one order only: without a tag, and then with one.

**Fix.** A point stores the connection and the kind of tag of its last unlabelled report (`ReportFormat`), and
reports of another kind have the label. The kind shares the 8 bytes of the old field, so rows keep their size,
and old rows their meaning.

**Tried.** On paper, labelling only a report that equals the point's value fails when the copies of two
changes interleave.

**Cost.** If a point's tags change between invalid and valid, its alarms have the label until the next
connection has settled.

**Test.** `PointDeriverTest.doubleTransmissionHasOneUnlabelledAlarmInAnyOrder`. In
`tagWithoutSourceTimeIsLabelledOnlyAsSecondTransmissionOrReplay`, the other copy now has the label.
