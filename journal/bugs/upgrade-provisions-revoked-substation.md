# An upgrade from 0.1.0 provisions a revoked substation whose bundle was deleted

Found by an independent tester (a model), with the script `ops5/upgrade-provisions-revoked-substation`.

**How it shows.** After the upgrade, a command to that substation is committed instead of refused. Its revoked key is still refused.

**Cause.** `RosterBuilder` cannot distinguish a deleted bundle from one that was reissued and moved, and assumes the latter.

**Fix.** Its entry is not provisioned. `StateImporter` provisions a client that has a session, and any client's first message does so too.
What remains is the safer error: a substation with a reissued, moved bundle that has never sent a message has its commands refused, with a
reason, until it does.

The first version would have opened a hole. `init` revoked a client that left the inventory only if an entry was provisioned, so the moved bundle
would have stayed valid. It now also revokes a client that has entries and no recorded withdrawal.

**Tests.** `ReleasedBundlesTest.upgradeDoesNotProvisionRevokedSubstationWithoutBundle` and `removalFromTheInventoryRevokesSuchASubstationAgain`.
