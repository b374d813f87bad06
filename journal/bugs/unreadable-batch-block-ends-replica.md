# One unreadable block of the batch log ended a replica at every start

**Found by.** An independent tester (a model), with disks that fail reads. With 4 such disks the shard stayed down, although no needed batch was missing.

**Cause.** The recovery of a segment let the read error escape, and so did a peer's fetch of such a batch.

**Fix.** `SequentialReader` reads a failed chunk again block by block, and takes an unreadable block for zeros. The digests then reject its batches, which are fetched if they are needed. `Segment.readBatch` treats
a failed read as a missing batch. The search of a predecessor's directory no longer skips the rest of such a file.

**Test.** `SegmentedBatchLogTest.losesOnlyTheBatchesOfAnUnreadableBlock`.
