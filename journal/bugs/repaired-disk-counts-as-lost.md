# A disk with an old bad block counted as lost again

**Found by.** The simulator, at seeds 7080, 11198, 13736 and 15309.

**How it showed.** Three hosts each had an unreadable block, at different times, and each had caught up before the next. After a power
failure the cell waited for an operator, as with 3 lost disks.

**Cause.** A boot rewrote only the newer segment, so a bad block stayed in the older one. As that file's first block it counted as a loss at
every boot, since the file might be the newer one. Elsewhere it did so once the log had returned to the file, and ended just before the block.

**Fix.** Once the newer segment has recorded the loss, `SegmentFiles` rewrites the older one with its readable prefix. A first version did so only
for a bad first block, which cured one seed of the four. A second chose the file in the write's callback, and overwrote the wrong one after a
rotation; 3 of 5,000 seeds showed that, and `SegmentFilesTest` now does.

**Tests.** `LogDamageTest.unreadableOlderSegmentCountsAsLostDiskOnlyOnce` and `badBlocksOfTheOlderSegmentAreGoneBeforeItIsUsedAgain`.
