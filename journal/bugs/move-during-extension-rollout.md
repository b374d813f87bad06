# A move during an extension's rollout removes the extension

**Found by.** An independent tester (a model).

**How it showed.** A group moved to a shard that had not activated the extension. An interlocked command committed, and an update and a timer were lost.

**Cause.** Both checks of a move compared the digest of [the restore](restore-drops-extension.md), which ignored the extension.

**Fix.** The same. The plain grid application of this release has a digest of its own too, so a group does not move to the rules and rows of 0.4.0.

**Cost.** No group moves between two shards of which only one has activated this release.

**Test.** `FaultyExtensionIT.backupAndMoveIdentifyAnExtensionByItsOwnJar`.
