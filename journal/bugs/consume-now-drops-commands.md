# `consumeOutbox(NOW)` removed commands that it never delivered

Found by an independent tester (a model).

**Symptom.** 3 of 3 earlier live commands vanished when the consumer handled a fourth.

**Cause.** The cumulative acknowledgement of [watch-acknowledges-unprinted](watch-acknowledges-unprinted.md).

**Fix.** `OutboxAcknowledger` names exactly the handled events, and at its start those that a saved cursor counts as
handled. Cost: a program that resumes with `at(sequence)` leaves the events that its predecessor did not acknowledge,
until they expire.

**Test.** `GroupClientTest.consumerFromNowAcknowledgesNoEarlierEvent` and
`consumerFromCursorAcknowledgesWhatItsPredecessorHandled`.
