# A restored backup of `state` from before the upgrade could not be upgraded

Found by an independent tester (a model). Fixed.

**Symptom.** `start` asked for `gridcast upgrade`, which refused with "holds no image of release". Release 0.1.0 no longer started either.

**Cause.** The upgrade rewrote `host.toml` and `inventory.toml`, and kept the old image's digest only under `state`, which the restore replaces.

**Fix.** A host's upgrade leaves both files alone, and records the new image in `images/OLD_DIGEST.state-4`, as the upgrade of the
administrator's directory does. If a later `init` has replaced `host.toml`, that record identifies the old image. Both releases still refuse
a converted `state`, by the version of its cell log.

**Test.** `HostUpgradeTest.convertsARestoredBackupOfTheReleasesState` and `keepsTheConfigurationThatTheReleaseNeedsForARestoredBackup`, which failed before.

**Cost.** None. The old images must stay in `images` for as long as such a backup is kept.
