# A restore invalidates a cursor whose last event the backup holds

Found by an independent tester (a model), with the script `ops5/restore-refuses-retained-cursor`. Fixed for the group stream and the roles' streams, and **open** for an outbox.

**How it shows.** An event is committed before a backup, and read after the next cold start. After a restore, its cursor is refused as withdrawn.

**Cause.** A cursor records the branch on which the event was read, not the one on which it was committed. The restored group does not list that
branch, so `BranchPosition.isWithdrawn` returns true.

**Rejected.** Deriving the branch from the event's time. A replay keeps the index and the time while it may change the events.

**Fix.** The branch that committed an entry is the newest whose fork lies below the entry's index, and a replay is such a fork. `Lineage` gives that branch to a cursor after each event, and to a listener's start if that
directly follows its entry. The cursor then equals the one that a listener would have saved before the cold start, so it is accepted in no further history. No format has changed.

**Cost.** The 256 forks after which an idle cursor is refused now count from its event's branch. A cursor therefore goes back at most 16 forks, and never beyond a restore.

**Open.** An outbox cursor keeps the branch on which it was read, because `OutboxBinding` compares that with its listener's to decide which numbers an acknowledgement has removed. A mistake there could remove
another command, whereas a restore has expired the pending ones anyway. A cursor at a gap keeps its branch too, since the gap's entries are unknown.

**Tests.** `RetainedCursorTest`, of which two cases failed before, and whose case of an outbox is expected to fail. It replaces a test on a bare `ClientCore`, whose listeners get no lineage.
