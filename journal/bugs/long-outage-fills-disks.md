# After a long outage every slot was rebuilt at once, and the disks filled for good

**Found by.** An independent tester (a model).

**How it showed.** After 23 minutes in which one machine had not rebooted, all 28 slots of 4 groups began a rebuild
within a second. No copy could finish, and the groups stayed at 3 to 5 members.

**Cause.** Only a new epoch left an outage out of the ages. A slot near its bound was admitted regardless, nothing
looked at free space, and the scheduler counted the members of the view from before the outage.

**Fix.** The record of each cold start postpones the schedule for the replicas that the outage ended. The scheduler
counts only members whose boot still runs. Outages that end without a cold start are covered by the [admission of
launches](returning-host-fills-disk.md).

**Cost.** One more command in the first record of a term.

**Test.** `OutageTest.agesLeaveOutAnOutageThatNoReplicaSurvived`, `replicaThatSurvivedAnOutageAges` and
`startsNoRebuildBeforeAQuorumHasRestarted`. The simulator has the fault `LONG_OUTAGE`.

Postponing by the whole gap since the last record was rejected. An idle cell may have run for a turn's length after that record, so a
short power failure would have added that time to every exposure. That length is subtracted.
