# A claim by number was refused, or appeared with other bytes on the group stream

Found by the history check of an independent tester (a model), whose program claims by number as the manual of 0.2.0 allows. Both are regressions
of [the fix for number-only claims](number-only-claim-in-new-process.md).

**Symptom.** 43 claims were refused, and 8,440 claims and results on the group stream differed from what the program had encoded.

**Cause.** The record of delivered commands began with an identity's first `GridClient`. The program listens with a `GroupClient`, and creates a
`GridClient` for each claim, on another thread. In a second run, the 19 refused commands were exactly those delivered before their identity's first
one. The other bytes were the expiry and the checksum that `GridClient` adds.

**Fix.** `ServiceLoader` creates the record when the identity connects. `GridClient` flags what it adds, and the grid application checks those fields
and has the group stream omit them, with the new `Transaction.setStreamPayload`. The log keeps them, so a replay checks them again.

**Cost.** One byte for each such message. With the grid's jar on the class path, each outbox event is decoded once more.

**Rejected.** Letting the client name the bytes for the group stream: a hostile one could show another update than the applied one. Sending the
number alone, bound to the listener's history: a replay would apply the logged claim to a shifted command.

**Test.** `NumberOnlyClaimTest`, `CommandsTest.checksAddedIdentityAndOmitsItFromGroupStream` and `StreamPayloadTest`.
