# An upgrade dropped a revocation whose bundle was deleted

Found by an independent tester (a model), with the script `wormhole/upgrade-forgets-revocation`. Fixed.

**How it showed.** After an upgrade and a format, a key that 0.1.0 had revoked committed a command, and `client revoke` found no bundle.

**Cause.** The rosters were derived from the bundle files, and never from the `*.revoked` files.

**Fix.** `RosterBuilder` adds every revocation, a console's in all groups. Without a bundle or an earlier entry, the directory cannot tell whether the
client got a new bundle afterward. It assumes so: the next `client add` or `client revoke` then revokes that generation too.

**Cost.** Such a substation counts as provisioned, as it did under 0.1.0, until it is revoked again. Its revoked keys are refused.

**Tests.** `ReleasedBundlesTest.rostersKeepRevocationsWhoseBundlesWereDeleted` and `upgradeDoesNotProvisionAClientThatTheRostersRevoke`.
