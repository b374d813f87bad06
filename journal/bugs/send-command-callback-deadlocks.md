# After an outage, futures of `sendCommand` never completed if a callback waited for another of them

Found by an independent tester (a model). It was a regression of [an earlier fix](send-command-hangs-after-outage.md).

**Symptom.** 38 and 48 of 50 futures were incomplete after 45 s.

**Cause.** `SubmissionQueue` completed several futures in one thread, so the later ones waited behind the first one's callback.

**Fix.** A failed time read fails its own future, and every other completes as a task of its own on the callback executor.

**Test.** `SubmissionQueueTest.callbackMayWaitForLaterEntry`.
