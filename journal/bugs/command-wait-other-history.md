# `command --wait` reported another command's success

Found by an independent tester (a model).

**Symptom.** After a format it exited with 0 for a command that no substation had received.

**Cause.** It polled by the number alone.

**Fix.** It compares the state's expiry with the receipt's, and exits with 2 on a mismatch. `readCommand(substation,
receipt)` does the same in Java.

**Test.** `HistoryChangeIT.numberNeverNamesAnotherCommand`.
