# `subscribe(NOW)` missed the caller's next message if the link stalled

Found by an independent tester (a model). The [first fix](subscribe-now-misses-later-message.md) was incomplete.

**Symptom.** After a stall of 7.5 s, an applied multicast did not reach the listener in 6 of 8 rounds.

**Cause.** The read that locates the start expired before the message did, and its repetition was ordered after that message.

**Fix.** The client's later messages stay queued until the start is located. Cost: one round trip for them.

**Test.** `RetryLoadTest.locatesStartBeforeLaterMessageAlthoughTheFirstReadExpires`.
