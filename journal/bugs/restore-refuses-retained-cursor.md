# A restore invalidates a cursor whose last event the backup holds

Found by an independent tester (a model), with the script `ops5/restore-refuses-retained-cursor`. Fixed, at first without the three cases under "Not covered".

**How it shows.** An event is committed before a backup, and read after the next cold start. After a restore, its cursor is refused as withdrawn.

**Cause.** A cursor records the branch on which the event was read, not the one on which it was committed. The restored group does not list that
branch, so `BranchPosition.isWithdrawn` returns true.

**Rejected.** Deriving the branch from the event's time. A replay keeps the index and the time while it may change the events.

**Tried and replaced.** Naming the committing branch instead. The 256 forks after which an idle cursor is refused then counted from that branch, so a cursor could be refused after 239.
It also left out the outbox, whose `OutboxBinding` compares the branch on which a cursor was read.

**Fix.** A cursor names both. The branch that committed an entry is the newest whose fork lies below the entry's index, and a replay is such a fork. If that is an ancestor, `Lineage` stores its id as the entry's time, which
otherwise repeats the event's. A cursor is accepted if either branch shows that its entry is retained. It thus lasts as long as before, and is accepted in no history that would refuse a cursor which was saved on the ancestor.
Release 0.4.0 reads the same text, and decides as it did.

**Cost.** Up to 16 bytes for each such group in a fleet's cursor.

**Not covered.** These keep only the branch on which they were read, and so are still refused: a cursor at a gap, whose entries are unknown; one that 0.4.0 saved; and one whose event has the very microsecond of its branch's start.

**Why a cursor of 0.4.0 cannot be accepted.** Take two histories that differ only in the fork after the backup: a power failure, or a replay from before the event. A replay keeps the event's index and time, and may change its content.
Release 0.4.0 saves the same text in both, and the restored groups are equal, since the backup precedes that fork. The cursor must be refused in the second history, so it must be in the first.

**Why one at a gap is not.** Its entry is [a later one that the client has seen](gap-cursor-misses-restore.md), since no replica keeps the entries of dropped events. An earlier entry would accept a cursor that skips new events. The next event ends this state.

**Tests.** `RetainedCursorTest`. Its cases of 255 forks, of an outbox and of `withPosition` failed with the first fix. It replaces a test on a bare `ClientCore`, whose listeners get no lineage. That cursor is like one of 0.4.0, so
`ForkTest.restoreKeepsCursorOfRetainedEventThatNamesOnlyALaterBranch` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). An event carries both branches, and a cursor at a gap has them too. A cursor that 0.4.0 saved is still refused, for the reason above, until a subscription has resumed it once.
