# An upgrade from 0.1.0 provisions a revoked substation whose bundle was deleted

Found by an independent tester (a model), with the script `ops5/upgrade-provisions-revoked-substation`. Open.

**How it shows.** After the upgrade, a command to that substation is committed instead of refused. Its revoked key is still refused.

**Cause.** `RosterBuilder` cannot distinguish a deleted bundle from one that was reissued and moved, and assumes the latter.

**Considered, not implemented.** An entry that is not provisioned. `StateImporter` provisions a client with a session, but a substation with a
reissued bundle and no session would have its commands refused until its first message. There was no time to test that on a cell.

**Test.** `ReleasedBundlesTest.upgradeDoesNotProvisionRevokedSubstationWithoutBundle`, an expected failure.
