# A `group add` after an interrupted authority rotation locked the administrator out

**Found by** an independent tester (a model).

**How it showed.** Every later command said that a healthy cell did not send its placement.

**Cause.** The new group caused a new administrator's bundle, under an authority key that the cell had not yet got.

**Fix.** `group add`, `client add` and `client rotate` refuse while `authority.key.next` exists, as `init` did. Revocations and backups still work.

**Cost.** No new bundle until the rotation is repeated.

**Test.** `OutdatedDirectoryIT.interruptedAuthorityRotationStopsNewBundles`.
