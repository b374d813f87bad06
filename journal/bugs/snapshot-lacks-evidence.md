# The rule for a killed gateway did not cover a snapshot's points

Found by an independent tester (a model). Fixed.

**Symptom.** No `point` line had `evidence`, so a follower kept unchanged breakers good for 20 s after a kill, while reads flagged them after 4 s.

**Cause and fix.** Those of [snapshot-stays-not-topical](snapshot-stays-not-topical.md). A row does not store how its value was learned, so the evidence is `snapshot`.

**Test.** `SnapshotQualityTest.deadlineOfAnUnchangedPointIsWhenReadsGetTheFlag`.
