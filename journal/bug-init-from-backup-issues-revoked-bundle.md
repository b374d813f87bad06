# `init` from a backup can issue a bundle that the groups refuse

**Open.** Found by an independent tester (a model).

**How it shows.** `client add` provisions a client after the backup. `init` on the restored directory, with a higher client count, issues it a bundle
of generation 0, which its groups refuse as revoked. The bundle in service keeps working, and `client add` issues a valid one.

**Cause.** `init` works without the network. A directory from before an `add`, and one after which nothing was added, hold the same files.

**Rejected.** A generation from the clock would revoke the client that is in service. Asking the groups would make `init` need the network, which the
administrator's directory is kept from.

**Test.** `DeploymentTest.backupIssuesNoBundleThatTheGroupsRefuse`, expected to fail.
