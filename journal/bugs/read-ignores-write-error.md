# `read` exited with 0 although its output was not written

Found by an independent tester (a model).

**Symptom.** With `/dev/full` there was no error.

**Cause.** `PrintWriter` hides errors, and only the JSON forms checked it.

**Fix.** All forms check it.

**Test.** `GridCommandsIT.readFailsIfItsOutputCannotBeWritten`.
