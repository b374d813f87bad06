# `init` from a backup can issue a bundle that the groups refuse

**Fixed.** Found by an independent tester (a model).

**How it shows.** `client add` provisions a client after the backup. `init` on the restored directory, with a higher client count, issues it a bundle
of generation 0, which its groups refuse as revoked. The bundle in service keeps working, and `client add` issues a valid one.

**Cause.** `init` works without the network. A directory from before an `add`, and one after which nothing was added, hold the same files.

**Tried and failed.** `init` gave each client that is new to an existing directory a generation from the clock, as `client add` does. The test below then passed, and
`DeploymentTest.backupKeepsTheClientInServiceValid` failed: the host bundles' rosters revoked the client in service. Copying them to a host, as the manual says after a change,
would cut off a working substation without a message. That is worse than a refused new bundle, so it was undone.

**Why no generation fits.** `init` chooses one without knowing the generation of the `add`, which is the time of that command. A lower one is refused, and a higher one
supersedes the bundle in service, at the latest when it is first used. Asking the groups would make `init` need the network, which the administrator's directory is kept from.

**Test.** `DeploymentTest.backupIssuesNoBundleThatTheGroupsRefuse`, which was expected to fail.

**Outcome.** A repeated `init` with new clients reads their groups' rosters first, and fails without them unless it has `--offline`.
The test needs running groups, and is now `KeyRotationIT.checkInitFromBackup`.
