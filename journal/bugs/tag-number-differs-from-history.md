# After a restore, a tag's number differed from its sequence in the history

Found by an independent tester (a model). Fixed. The fix of [acknowledgement-hides-alarm-after-restore](acknowledgement-hides-alarm-after-restore.md) caused it, and no release had it.

**Symptom.** The history had the sequence 2 for tag 1799551015000002, so the sequence cleared nothing.

**Cause.** Only the tag's number got the restore's base.

**Fix.** The history's sequences get it too. The keys still hold the counts, on which eviction depends.

**Cost.** In a restored group, each page of the history starts with a binary search of about 50 single-row scans.

**Tests.** The two tests of the history in `RestoredNumbersTest`.
