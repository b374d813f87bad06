# After a format, a running `publish` completed another command

Found by an independent tester (a model).

**Symptom.** A console was told that an earth switch had operated, when a breaker had.

**Cause.** A claim and a result had only the number, and a process without an outbox listener bound them to no history.

**Fix.** They take the key `expiry`, which the group compares. [Without it they are refused](number-only-claim-in-new-process.md).

**Test.** `CommandsTest.refusesClaimAndResultOfAnotherCommandWithTheSameNumber`,
`HistoryChangeIT.numberNeverNamesAnotherCommand`.
