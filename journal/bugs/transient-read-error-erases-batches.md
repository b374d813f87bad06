# A passing read error let a replica overwrite committed batches

**Found by.** An independent tester (a model) of [the fix for unreadable blocks](unreadable-batch-block-ends-replica.md), which caused it. No release has it.

**How it showed.** After a power failure, the last block of each host's batch log was unreadable for 12 s. Afterwards a confirmed write was gone from all 7 disks.

**Cause.** The recovery took the block for zeros, and so for the free end of its segment, which it then wrote.

**Fix.** A segment with an unreadable block counts as full. It is reused only by a member, which has every committed batch from elsewhere by then.

**Test.** `SegmentedBatchLogTest.overwritesNoBlockThatIsUnreadableForAWhile`.
