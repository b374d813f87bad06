# An exit on a full disk could count as a crash

**Found by.** An independent tester (a model), by reading. Reproduced in the wormhole's test cell.

**How it showed.** Two replicas' writes failed on a full disk. The host erased the first one's partial copy, and then recorded the second exit as
`CRASHED`, which counts toward a crash loop and halts a rollout.

**Cause.** The free space was sampled when an exit was seen, not when the write failed.

**Fix.** An exit within 2 s of one on a full disk has the same cause.

**Cost.** A real crash in those 2 s is not counted.

**Test.** `CrashLoopTest.exitJustAfterTheDiskWasFullIsNoCrash`.
