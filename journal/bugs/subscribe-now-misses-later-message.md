# `subscribe(NOW)` missed a message that the same thread submitted after it

Found by an independent tester (a model).

**Symptom.** It missed 10 of 10 on a new client.

**Cause.** The read that locates the start was queued only at the next poll with a lease.

**Fix.** `subscribe` queues it. If it expires, its repetition goes before all queued messages; those
[wait for it](subscribe-now-after-stall-misses-message.md).

**Test.** `RetryLoadTest.locatesStartBeforeTheCallersLaterMessage`.
