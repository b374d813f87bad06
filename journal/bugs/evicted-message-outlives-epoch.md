# A message of an evicted session was signed again in a new epoch

Found by an independent tester (a model).

**Symptom.** A message with `withBasis` was applied after a power failure, if its session had been evicted before.

**Cause.** The queue was checked only when the epoch changed. The message was in flight then, returned to the queue with `SESSION_EVICTED`, and got the new
epoch. So did a message without a basis.

**Fix.** A returned message keeps the epoch of its request, and every message is checked just before it is signed.

**Test.** `ForkTest.messageOfEvictedSessionExpiresWithTheEpochOfItsRequest`.
