# A standby with a read-only spool took the lease

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** The standby's disk became read-only. It took over, claimed the next command, and could not
send it.

**Cause.** `DirectorySpool.reserveSpace` verified the journal only once, and `CommandTask` first opened it
after the claim.

**Fix.** Each reservation opens the journal for writing, reads it and syncs it, and one precedes each
connection. A gateway also opens the journal before each claim. If that fails, it closes its connection and
claims nothing.

**Cost.** A read of 2 MiB and a sync for each attempt to connect. While the only gateway's spool is unusable,
commands get no result.

**Test.** `DirectorySpoolTest.laterReservationFailsOnceJournalCannotBeOpenedForWriting` and
`RecoveryScenarioTest.gatewayWhoseSpoolHasFailedLeavesCommandToStandby`.
