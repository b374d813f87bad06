# After a restore, an old acknowledgement removed new commands

Found by an independent tester (a model).

**Symptom.** 3 of 3 commands reached nobody, and `onHistoryChange` came 30 s late.

**Cause.** The acknowledgement had only a number and a history id, which a restore keeps, and was retried for ever.

**Fix.** It has its events' checksums, and is bound to the client's count of histories, which a detected fork raises.
See [event identity](../event-identity.md).

**Test.** `StreamsTest.acknowledgementOfAnotherHistoryRemovesNothing`, `HistoryChangeIT.numberNeverNamesAnotherCommand`.
