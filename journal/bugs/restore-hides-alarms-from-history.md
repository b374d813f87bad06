# After a restore, `readHistory` omitted the earlier alarms

**Found by.** An independent tester (a model) on a real cell, and a developer (a model) by reading. [The base of the numbers](acknowledgement-hides-alarm-after-restore.md) caused it, and no release had it.

**Cause.** `GridClient` omits the alarms before the last gap in the sequence numbers, and took the new base for a gap.

**Fix.** `HistoryEntry.isSuccessorOf` compares the counts.

**Cost.** None.

**Test.** `HistoryReadTest`.
