# Hosts erased the last copies of a confirmed write

Found by an independent tester (a model). Fixed.

**Symptom.** Two faulty members withheld their data, three hosts were cut off, and the two correct voters exceeded the disk limit.
Their hosts erased both directories before a successor had joined. The write was lost, and the group stalled for good.

**Cause.** `ResourceMonitor` took an oversized replica for a hostile one, and 4 other members in the view for 4 other copies.
A commit is on only 2 correct disks.

**Fix.** The monitor erases the directory only when the slot has a member again, or when a committed checkpoint includes the current
view. Only members of the committing view vote for a checkpoint, so 4 other slots then hold all that the replica could have voted for.
An idle group took no checkpoint, and would have left a hostile replica's excess in place. So each view with 4 members and a replica that
is down now makes one due. The successor also read only the first 512 files of a batch log; it now reads all.

**Rejected.**

- Keeping as much as the limit allows. How far a correct replica overshoots depends on when the monitor runs.
- Deleting only files with foreign names. A hostile replica names its file `state.dat`.
- Copying out what matches committed digests. That needs free space, which is what the host lacks, and a second parser of hostile files.
- Comparing the checkpoint with the last index in the status. The entry that commits a checkpoint follows it, and several can.

**Cost.** One more checkpoint for each such view; a planned swap has none. A hostile replica's excess stays while its group cannot commit a
checkpoint. The admin protocol has version 3.

**Tests.** `ContainmentTest.keepsAnOversizedPredecessorUntilACheckpointIncludesItsRemoval`, `ViewCheckpointTest` and
`ResourceScenarioTest.viewIsCheckpointedOnlyOnceFourOtherMembersHaveItsBatches`. The tester's script depends on a race, and passed once
on the old code. A variant that extends `state.dat` instead lost the write before the fix, and reads it after.
