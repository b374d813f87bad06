# After a format, a worker thread's claim was granted for another command

Found by an independent tester (a model).

**Symptom.** The breaker's claim was granted for the earth switch, which was then never operated.

**Cause.** The claim was bound to the history that the listener had reached by then.

**Fix.** `DeliveredCommands` remembers the expiry of each command that the listener was given, and after a change of history adds it to a
claim or result that has only a number. If an unfinished command of an earlier history has that number, it fails with
`HistoryChangedException`. Cost: such a program cannot claim the new command from its worker either, until it passes the
`CommandIssued`.

**Tried.** Refusing every number up to the old outbox's length needs no decoding, but stops a worker for thousands of commands. Adding the expiry
in the first history too made a tester's history check fail: the group stream's claims differed from the callers' bytes.

**Test.** `DeliveredCommandsTest`, `HistoryChangeIT.numberNeverNamesAnotherCommand`.
