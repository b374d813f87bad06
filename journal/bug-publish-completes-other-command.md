# After a format, a running `publish` completed another command

Found by an independent tester (a model).

**Symptom.** A console was told that an earth switch had operated, when a breaker had.

**Cause.** A claim and a result had only the number, and a process without an outbox listener bound them to no history.

**Fix.** They take the key `expiry`, which the group compares. Without it they are bound to the first history that the
process saw, and the line fails after a change. [A process that starts later](bug-number-only-claim-in-new-process.md)
needs the key.

**Test.** `CommandsTest.refusesClaimAndResultOfAnotherCommandWithTheSameNumber`,
`HistoryChangeIT.numberNeverNamesAnotherCommand`.
