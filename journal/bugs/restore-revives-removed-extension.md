# A restore brought back an extension that a rollout had removed

**Found by.** An independent tester (a model), on a real cell.

**How it showed.** After `format`, the cell ran the image of `init`, which had the extension. `restore` accepted a backup without it, and the extension operated a breaker.

**Cause.** [The check](restore-drops-extension.md) assumed that a rollout only adds an extension.

**Fix.** The grid application without an extension is a version like any other, so a backup restores only into the newest version that it has.

**Cost.** Adding an extension at a restore needs `--change-application`. A backup of 0.4.0 still takes any extension, since it names none.

**Test.** `RestoreVersionsTest.backupWithoutAnExtensionTakesNone`. The test of a backup during a removal required the removed extension, and now requires the newer version, as the manual does.
