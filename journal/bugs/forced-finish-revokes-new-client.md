# `--finish --force` revoked the clients that `init` had added under the new authority key

**Found by** an independent tester (a model), on real hosts. The script of this name is in `reproductions/operator`. It was a regression of [this fix](forced-finish-keeps-client-key.md), and never released.

**How it showed.** A substation that `init` had added after step 1 was revoked, without a message. A plain `--finish` refused because of it.

**Cause.** `init` gave a new client generation 0, and every generation below the authority key's first one counts as a key from before the rotation.

**Fix.** A client's new key gets at least that first generation. `init` recognises its own grants by the first generation of any authority key, where it used 0.
For the clients that release 0.4.0 has added, a repeat after the retirement spares a bundle in `fleet` that the present key has signed. `--force` names each client that it revokes or spares.

**Rejected.** Sparing such a bundle before the retirement too: `init` signs old keys again between the steps. A generation from the clock: an older copy's `init --offline` could then undo a revocation.

**Cost.** `client list` shows the time of step 1 as `SINCE` of such a client, where it showed none.

**Limits.** A bundle of 0.4.0 does not tell a new key from an old one that `init` has signed again, so a repeat spares both, and says so. It still revokes a client of 0.4.0
whose bundle is not in `fleet`, and so does the first `--force`. A plain `--finish` names those beforehand, as the changelog says.

**Tests.** `AuthorityRotationTest`: `forcedFinishKeepsAClientThatInitHasAddedAndRevokesAKeyThatItHasSignedAgain`, `repeatedForcedFinishRevokesOnlyBundlesOfTheRetiredKey` and
`initWithdrawsAConsoleThatOnlyItsSupersededInventoryHasAdded`.
