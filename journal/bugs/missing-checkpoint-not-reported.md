# A joiner never reported a missing checkpoint

**Found by.** Seed 166 of `simulate --restore`, on a commit that was being developed.

**How it showed.** All 7 joiners lacked a checkpoint, but one never said so, and the operator's recovery waited for ever.

**Cause.** The timer that notices refusals started at time 0, and that simulated host's monotonic clock was negative. Linux's never is.

**The wrong guess** was a second fault with the same effect. A refusal passed through a worker, and a piece does not count as missing while an answer waits for one.
With slow workers some refusal was always waiting. Fixing that left the seed failing.

**Tests.** The clock of the store's tests now starts below 0. `FileTransferTest.keepsReportingBlockedRestoreWhileItsWorkersAreSlow` covers the second fault.
