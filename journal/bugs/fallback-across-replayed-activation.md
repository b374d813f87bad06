# A fallback could recompute a checkpoint across a replaced activation

**Found by.** An independent tester (a model), by reading. Reproduced on the state machine, not on a cell.

**How it showed.** After a replay from an activation's own checkpoint, `canReplayFrom` still allowed that checkpoint to be computed again from the one before. The joiners would not run the
replaced version, as the tester suspected: they are sent the corrected one. But the root covers a hash of the entries, so by reading all of them would contradict the committed checkpoint.

**Cause.** A replay was inferred from a version without an activation at the same index.

**Fix.** The group stores the index of its last replay.

**Cost.** If every disk lacks that checkpoint, the log is truncated at the one before, as after any other replay.

**Test.** `RolloutTest.replayAtAnActivationsCheckpointPreventsItsRecomputation`.
