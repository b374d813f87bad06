# The first cell's upgrade broke the other cells' bundles

Found by an independent tester (a model), with the script `operator/upgrade-other-cells-bundles`. Fixed.

**How it showed.** After `upgrade --dir fleet`, a replaced host of a cell that still ran 0.1.0 exited with `unknown key`.

**Cause.** The upgrade rewrote `inventory.toml` and `host.toml` in every bundle, and did nothing when it was repeated for the next cell.

**Fix.** It only adds files: the images, the rosters, and `images/OLD.state-4`, which names the image that the new release uses in place of
`OLD`. A bundle thus serves both releases. Every run adds what the old release has built or revoked meanwhile.

**Rejected.** An option `--cell`: without it the command would have to refuse or guess, and a forgotten cell shows only when a host is replaced.

**Cost.** None. The new release's `init` still rewrites every bundle, so it belongs after the last cell.

**Test.** `ReleasedBundlesTest.upgradeChangesNoFileThatTheReleaseOfAnotherCellReads`, for both releases.
