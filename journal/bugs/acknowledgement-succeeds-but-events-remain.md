# `acknowledge(6)` succeeded, but events 4 and 5 stayed in the outbox

Found by an independent tester (a model) of [the fix](sequence-acknowledgements-block-client.md).

**Symptom.** Workers acknowledged 5, 3 and 6 during a cut, and the first call expired. The next process got 4 and 5 again.

**Cause.** A call names only the events after the highest earlier number, but it depended on the outcome of the latest call.

**Fix.** It depends on the call with the highest number.

**Test.** `OutboxBindingTest.successRemovesAllEarlierEventsInAnyOrderOfCallsAndFailures`.
