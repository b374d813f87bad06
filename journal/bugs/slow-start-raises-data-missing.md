# A slow start could raise `data_missing`

**Found by.** An independent tester (a model), by reading. Reproduced in the wormhole's test cell.

**How it showed.** A replica that had not said hello within T_D was shown as `blocked`. Three of them raise the alarm in a group without a quorum.

**Cause.** Every join timeout counted as blocked, if an earlier incarnation on that directory had ever joined.

**Fix.** It counts only if that incarnation had joined, and then made no progress.

**Test.** `RebuildTest.joinerThatTimedOutCountsAsBlockedOnlyIfItHadJoined`.
