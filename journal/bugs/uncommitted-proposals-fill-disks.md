# Proposals that never committed filled the batch logs

Found by an independent tester (a model). Fixed.

**Symptom.** One faulty member showed large proposals to 3 voters each, and made them obsolete with a small one. The correct members' batch
logs grew by 22 MB/s until their hosts killed them.

**Cause.** A file of 4 MiB was reused only when none of its batches was needed, and the retention counted only committed bytes. One small
batch thus kept a whole file for 120 s. Nothing charged the proposer either.

**Fix.** Such proposals are validly signed, and direct votes can fail to commit too, so nobody can be blamed for them.
`SegmentedBatchLog.truncate` now keeps the files within twice the needed bytes plus
128 MiB: it copies the needed batches out of the sparsest files, and syncs before it reuses them.

**Rejected.** Dropping the old batches of sparse files would let an attacker shorten the retention on which joiners depend. Truncation by
joiners was not added: a joiner does not know which of its predecessor's votes can still commit, and the log no longer reaches the limit.

**Cost.** The ordering thread copies and syncs, but only while more than half of the log, and 128 MiB, is waste. It copies less than it frees.

**Tests.** `SegmentedBatchLogTest.smallNeededBatchesPinNoSegmentsOfUnneededOnes` and `movedBatchesAreDurableBeforeTheirSegmentsAreDeleted`.
