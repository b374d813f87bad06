# An epoch between the two steps of `sendCommand` could extend a lifetime

Found by a review of the code (a model), as an item to reproduce.

**Symptom.** A message that was computed before an epoch was applied in it, where the agreed time may lack the outage.

**Cause.** Only requests in flight carried their epoch, and a queued message did not.

**Fix.** `SendOptions.withBasis` binds the second step to the history and epoch of the first. A ready client no longer reads, and `TimeBound.bindOptions` does the same for its own bound of the time.

**Test.** `ForkTest.messageExpiresWithTheEpochOfItsBasis`.
