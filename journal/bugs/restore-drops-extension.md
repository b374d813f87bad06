# A restore removes an extension

**Found by.** An independent tester (a model).

**How it showed.** `format` returns a cell to the image of `init`. `restore` accepted a backup of an extension that a rollout had added, so an interlocked command committed and a timer was lost.

**Cause.** A group reported the same digest for the grid application with any extension and with none.

**Fix.** The digest now covers the entries of the operator's jar, and nothing of Gridcast, so a new build with the same extension restores. Its first 8 bytes are zero, which tells the
grid application from a user's without a new field. `RestoreVersions` refuses to drop or replace an extension, unless `--change-application` is given. Adding one needed
[another fix](restore-revives-removed-extension.md).

**Cost.** A restore after `format` needs the last image pinned again. A backup of this release does not restore into replicas of 0.4.0.

**What remains.** A backup of 0.4.0 names no extension. It is refused by a plain group if it has an extension's rows, but an extension that stores nothing leaves no trace, and
any extension is accepted in its place. A group that still runs an image of 0.4.0 accepts it as before.

**Test.** `RestoreVersionsTest`, and `FaultyExtensionIT.backupAndMoveIdentifyAnExtensionByItsOwnJar`.
