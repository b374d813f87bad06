# A cursor of a stream without events was refused as withdrawn

Found by an independent tester (a model).

**Symptom.** In a cell that once had a cold start, 25 of 30 resumptions at sequence 1 failed with `InvalidCursorException`.

**Cause.** A subscription at sequence 1 needs no ordered read, and started with the first lease. The group's forks are known only once 3 members have sent
the origin, so the cursor's branch was not listed.

**Fix.** It waits for the origin. That costs nothing, since no event is accepted earlier.

**Test.** `OriginTest.cursorOfEmptyStreamResumesInClientWhoseLeasePrecedesItsOrigin`.
