# A repeated `client add` gave a console other groups

Found by an independent tester (a model). Fixed.

**Symptom.** `client add` was interrupted after its revocation and run again. The console lost group 0 and got group 1. A plain `revoke` and `add` did the same.

**Cause.** With no valid credential left, the command fell back to the inventory's rule.

**Fix.** It takes the groups in which the client's newest generation was issued, which the roster's files record.

**Test.** `RevocationIT.revokedConsoleIsAddedAgainToItsOwnGroups`, which failed before.
