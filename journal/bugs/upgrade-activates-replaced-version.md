# An upgrade after a replay activated the replaced version

**Found by.** A developer (a model), while checking an independent tester's suspicion that an upgraded group lacks its `replayIndex`. Shown with the wormhole of 0.2.0 on its fixture, not on a cell.

**How it showed.** A replay replaces every activation after the last checkpoint. If the cell was stopped before its next checkpoint, `upgrade` was given the replaced version at that entry. It would apply the
later entries with the faulty application, and so with other results than clients had been given.

**Cause.** The log keeps the original entry, and the wormhole substitutes the version on delivery. `ReleasedLog` read the entries without that step.

**Fix.** It takes each activation's version from the group's `applications`, as the wormhole does.

**The suspicion itself is no bug.** `replayIndex` only forbids the recomputation of a checkpoint from an older one. An upgraded group starts from a new checkpoint, with no older one and no entry before it.

**Test.** `ReleasedLogTest.activationThatAReplayReplacedHasTheCorrectedVersion`.
