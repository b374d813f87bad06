# `init` issued a missing bundle again

Found by an independent tester (a model). Fixed.

**Symptom.** A revoked substation whose bundle was deleted was provisioned again, and a console whose bundle was moved got a second valid key.

**Cause.** `init` took every client of the inventory without a bundle file for new.

**Fix.** `InventoryClients` issues a bundle only to a client with no roster entry and no revocation, and names the others.

**Test.** `DeploymentTest.issuesNoBundleAgainThatWasMovedOrRevoked`, which failed before. The original script reads the second bundle, so it was repeated with a missing one accepted.
