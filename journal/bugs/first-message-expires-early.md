# A first message expired early by the delay of the first lease

Found by an independent tester (a model).

**Symptom.** After a lease that was 3 s late, an expiry of 2 s passed within 66 ms.

**Cause.** The expiry came from the clock's lower bound, however wide the bounds were.

**Fix.** While the bounds of fewer than 3 samples are wider than 100 ms and than 1/16 of a queued message's expiry, the
client first asks for a lease. Cost: up to 2 round trips, once. Three late samples [in succession](early-expiry-after-cut.md) still shorten an expiry.

**Tried.** Sending an expired request again was rejected, since later requests may have been applied.

**Test.** `RetryLoadTest.firstMessageOutlivesDelayOfFirstLease`.
