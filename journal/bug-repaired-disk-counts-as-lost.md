# A disk with one old bad block counted as lost at every boot

**Found by.** The simulator, at seed 7080.

**How it showed.** Three hosts each had an unreadable block, at different times, and each had caught up before the next. After a power
failure the cell waited for an operator, as with 3 lost disks.

**Cause.** If the first block of the older segment is unreadable, that segment may be the newer one, so the disk counts as lost. The file
stayed as it was until the log next changed segments.

**Fix.** Once the newer segment has recorded the loss, `SegmentFiles` empties the file.

**Test.** `LogDamageTest.unreadableOlderSegmentCountsAsLostDiskOnlyOnce`.
