# `init` from an older copy left a removed console valid

**Found by** an independent tester (a model): `reproductions/operator/init-keeps-removed-console`.

**How it showed.** `fleet` raised `consoles` from 1 to 3. An earlier copy then applied `consoles = 2`, and exited with 0, and console 2 still operated breakers. In reverse, a copy with a higher count revoked a console that had been removed and added again.

**Cause.** `init` compared the inventory with its own directory's. The rosters do not tell an inventory's client from one of `client add`.

**Fix.** Each change of `substations`, `consoles` or `groups_per_console` writes a [marker](../roster-markers.md), and `init` compares with that. If another copy has changed a count, it accepts only that value, and names it.
The marker follows the revocations and precedes the stored inventory, so an interrupted `init` can be repeated.

**Rejected.** Applying the difference without a refusal: an old inventory, used for an address change, would revoke every later client. Revoking entries of generation 0: a restore with new keys gives that to all.

**Cost.** One roster entry for each group and changed count. To lower a count, an old copy needs two runs.

**Limit.** Release 0.4.0 recorded no change. The marker reaches the groups with the `roster` directories, or with the next `client list`.

**Tests.** The script, and `ClientListTest.initInAnOlderCopyRemovesAConsoleThatAnotherCopyHasAdded` and `initInAnOlderCopyKeepsAConsoleThatWasRemovedAndAddedAgain`.
