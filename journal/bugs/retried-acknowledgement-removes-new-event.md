# A repeated `acknowledge(sequence)` removed an event of the next history

Found by an independent tester (a model) of [the fix](replayed-acknowledgement-removes-other-event.md).

**Symptom.** A worker whose call had expired repeated it after a format, and removed the new command of that number.

**Cause.** A number stopped counting as ambiguous once it had been passed, even if the call failed.

**Fix.** Only a success in the same history counts. Cost: after a change, a worker's calls fail until its number is past the unacknowledged ones.

**Test.** `GroupClientTest.laggingThreadAcknowledgesNoEventOfNewHistory` and `acknowledgesNoEventOfNewHistoryForEventOfEarlierOne`.
