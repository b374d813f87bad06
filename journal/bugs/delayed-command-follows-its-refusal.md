# A delayed attempt of a keyed command was accepted after its repetition was refused

**Found by.** An independent tester (a model), from reading. The application's tests reproduced it.

**How it showed.** A request waited in a suspended `serve`. Its repetition through another process got 409 because of a tag. Once the tag was cleared and `serve` continued, the first attempt was accepted.

**Cause.** A rejection discards its writes, so `CommandKeys` recorded only accepted commands.

**Fix.** It records the refusal too, and every later attempt with that key gets it. `Transaction.keepEffectsOnRejection` lets the call write that row and still end as a rejection,
so the clients of 0.4.0 and the group stream see nothing new. A faulty validation at the submission is recorded in the same way, through `applyRejectedUpdate`.

**Cost.** A program needs a new key to try again after a 409, also if the cause was a full outbox. Refused keys count among a console's 16,384. A worker's effects have one more flag.

**Options not taken.**

- Refuse only the attempts that began before the refusal. A request that `serve` has not yet read gets its deadline after the suspension, so it looks like a new one.
- Have the client record the refusal with a second update. That needs a new entry in the group stream, and protects no client of 0.4.0.

**Limit.** The group records nothing for an attempt that it did not decide: one with 503, or one that the console's full reserve refuses.

**Tests.** `CommandKeysTest.delayedAttemptGetsTheRefusalOfItsRepetition` and `refusalStoresOnlyItsKey`, `DeferredCallTest.faultyValidationOfAKeyedCommandRefusesItsRepetition`,
`StreamPayloadTest` and `DirectEquivalenceTest`. `refusedCommandDoesNotUseItsKey` required the defect, and `refusalUsesOnlyItsOwnKey` replaces it.
