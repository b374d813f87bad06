# A snapshot that resumed at `reachable` omitted the outage's alarms

Found by an independent tester (a model), on a real cell, in a check of [the fix for a restart](snapshot-omits-alarms-before-first-answer.md).

**Symptom.** A snapshot started during an outage. Resumed at the id of `reachable`, it gave none of 100 alarms, and no `gap`.

**Cause.** `reachable` cleared the cursor's mark of the outage while `StartLocator` still searched, so that cursor had neither a position nor the mark.

**Fix.** A snapshot reports `reachable` only once the group has a position. **Cost.** That report waits for the search.

**Test.** `LapsedSnapshotTest.cursorKeepsAnOutageUntilTheGroupHasAPosition`. The fix has not run on a real cell.
