# `client add --groups` revoked a working console

Found by an independent tester (a model). Fixed.

**Symptom.** With the bundle moved to its console, adding a group revoked that bundle. A mistyped group did so too, and then issued none.

**Cause.** Without the bundle file the command fell back to a new key, and it checked the groups last.

**Fix.** It checks the groups first. If it cannot keep the key, it changes nothing and names both remedies.

**Test.** `RevocationIT.addingAGroupRevokesNoBundleThatWasMovedAway`, which failed before.
