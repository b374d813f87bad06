# After a format, `acknowledge(sequence)` was refused for numbers that no thread could hold

Found by an independent tester (a model) of [the fix](retried-acknowledgement-removes-new-event.md).

**Symptom.** A worker that had restarted at event 301 was refused 256 of 256 new events, and its outbox stayed full.

**Cause.** The ambiguous numbers were one range that began at the last successful `acknowledge(sequence)` of the process. It included those before the
listener's start, those between the ranges of two histories, and those that were acknowledged in another form.

**Fix.** The client keeps the set of numbers that its listeners were given, and removes those whose acknowledgement has succeeded in any form.

**Test.** `GroupClientTest.acknowledgesNumberThatNoThreadCanHoldFromEarlierHistory` and `OutboxBindingTest.verifiesOnlyNumbersThatWereDeliveredInEarlierHistories`.
