# After a restore, a cursor of a withdrawn branch continued

Found by an independent tester (a model).

**Symptom.** A follower stayed subscribed while the hosts' disks were rolled back, and read new events. After a backup of the other branch was restored,
its cursor continued without `history_change`. It kept a value that the group never had, and missed a restored alarm.

**Cause.** `advancePast` kept the branch on which the subscription began, and left it to the list of forks to date later entries. The backup lacks that fork.

**Fix.** `StreamProgress` keeps the forks under which each event or gap was read, and `BranchPosition.resolveBranch` gives the entry the branch that
committed it. The lease's latest branch would also do, but would refuse more cursors that a backup covers. No format has changed.

**Not covered.** These cursors still name the ancestor: one that 0.4.0 saved, one of a listener of a bare `ClientCore`, and a parsed one that is advanced
outside the listener's calls. Refusing them needs the backup's time in `GroupOrigin`, which is a stored format and a frame.

**Test.** `NumberCursorTest.backupOfSiblingBranchInvalidatesCursorOfSubscriptionThatOutlivedTheFork`.
