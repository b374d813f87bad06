# A restore invalidates a cursor whose last event the backup holds

Found by an independent tester (a model), with the script `ops5/restore-refuses-retained-cursor`. Open.

**How it shows.** An event is committed before a backup, and read after the next cold start. After a restore, its cursor is refused as withdrawn.

**Cause.** A cursor records the branch on which the event was read, not the one on which it was committed. The restored group does not list that
branch, so `BranchPosition.isWithdrawn` returns true.

**Considered, not implemented.** Deriving the branch from the event's log index and timestamp. A replay keeps both while it may change the events,
so a mistake there accepts a wrong cursor, which is worse than this refusal. There was no time to test it against replays.

**Test.** `ForkTest.restoreKeepsCursorOfRetainedEventThatWasReadAfterTheBackup`, an expected failure.
