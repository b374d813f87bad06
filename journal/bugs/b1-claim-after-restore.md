# After a restore, a claim for an old command was granted for a new one

Found by an independent tester (a model).

**Symptom.** A listener that held command 1 through a restore completed the new command 1.

**Cause.** The claim was bound to the history id, which a restore keeps.

**Fix.** The claim can carry the command's expiry, and is bound to the listener's count of histories. See [event
identity](../event-identity.md).

**Test.** `CommandsTest.refusesClaimAndResultOfAnotherCommandWithTheSameNumber`,
`HistoryChangeIT.numberNeverNamesAnotherCommand`.
