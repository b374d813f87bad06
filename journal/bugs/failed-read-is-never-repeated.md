# Data stayed missing after a transient read error had ended

**Found by.** An independent tester (a model), from reading the batch log. The search for the same mistake found the other rows. Unit tests and the simulator reproduced them; none was run on a real cell.

**How it showed.** All hosts restarted while their batch logs, or their state files, were unreadable for 10 s. The shard still had no member 5 s after the errors had ended. `data_missing` then invites a truncation that loses intact data.

**Cause.** A replica read each file once, and took an I/O error for absence until its next start.

| read | fix |
| --- | --- |
| a batch, for the replica or a peer | It still counts as missing, so no vote relies on it. Its location is kept, and read again while the replica or a peer lacks a batch. |
| a segment, at the start | It is scanned again in the same way. |
| a batch that the log's compaction moves | The segment was reused without it. It now stays until its read succeeds or its batches are obsolete. |
| a segment's inode, in the first listing | A new segment took its name, and overwrote it. A file that is not empty is now indexed instead. |
| a state file or a pack, in a restore or a move | A file that no peer supplies is read again, if an I/O error may have hidden it. |

**Cost.** While data is missing, a permanent error is read again 2 s after each failure. For a batch, that read blocks the ordering thread, so those for peers are [limited further](fetches-repeat-bad-sector-read.md).
A state file that is recovered this way is written again. Nothing changes on a disk without read errors.

**Rejected.** Keeping the digest in the index: `append` would then drop a fetched copy, and each poll would wait for the bad sector.

**Tests.** `ReadErrorScenarioTest.groupReturnsWithinSecondsAfterTransientReadErrors`, `PackTest.restoreContinuesAfterATransientReadError`, and in `SegmentedBatchLogTest`:
`recoversABatchAfterATransientReadErrorBesideAPermanentOne`, `recoversABatchThatWasUnreadableAtTheStart`, `compactionKeepsTheSegmentOfAnUnreadableBatch` and `overwritesNoSegmentThatTheFirstListingLacked`.
