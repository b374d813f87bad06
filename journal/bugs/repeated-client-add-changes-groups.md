# A repeated `client add` gave a console other groups

Found by an independent tester (a model). Fixed.

**Symptom.** `client add` was interrupted after its revocation and run again. The console lost group 0 and got group 1. A plain `revoke` and `add` did the same.

**Cause.** With no valid credential left, the command fell back to the inventory's rule.

**Fix.** A revocation first records the client's groups in `CLIENT.withdrawn`, and `add` takes those.

**Test.** `RevocationIT.revokedConsoleIsAddedAgainToItsOwnGroups`, which failed before.
