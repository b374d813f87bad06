# `acknowledge(cursor)` accepted another client's cursor

Found by an independent tester (a model).

**Symptom.** With the saved cursor of another substation, it removed 3 live commands that nobody had received.

**Cause.** It checked only the history and the log position, which a cell's clients share.

**Fix.** It compares the deployment, the group, the stream and the client as `subscribe` does, and fails with `InvalidCursorException`.

**Test.** `AcknowledgementArgumentTest.acknowledgesNoCursorOfAnotherStream`.
