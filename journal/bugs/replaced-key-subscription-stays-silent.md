# A subscriber with a replaced key missed all events and was never told

Found by an independent tester (a model).

**Symptom.** The old `watch` stayed silent, and a `read` reported an outage.

**Cause.** While the new key was connected, a replica closed each link of the old one at its first frame, to spare their
common budget.

**Fix.** Revoked keys have an account of their own, with 4 frames a second, and get the ordinary refusals.

**Test.** `ProvisioningIT.keepsRosterAndRefusesCursorAfterNewFormat`.
