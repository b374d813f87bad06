# A restore removes an extension

**Found by.** An independent tester (a model).

**How it showed.** `format` returns a cell to the image of `init`. `restore` accepted a backup of an extension that a rollout had added, so an interlocked command committed and a timer was lost.

**Cause.** A group reported the same digest for the grid application with any extension and with none.

**Fix.** The digest now covers the entries of the operator's jar, and nothing of Gridcast, so a new build with the same extension restores. Its first 8 bytes are zero, which tells the
grid application from a user's without a new field. `RestoreVersions` refuses to drop or replace an extension, unless `--change-application` is given. Adding one needed
[another fix](restore-revives-removed-extension.md).

**Cost.** A restore after `format` needs the last image pinned again. A backup of this release does not restore into replicas of 0.4.0.

**Backups of 0.4.0.** They name no extension, and no row holds a version. An extension that stores nothing leaves the same bytes as none, so no check can tell them apart.
`restore` therefore refuses such a backup of the grid application until the operator states, with `--same-extension`, that the right one is active. That option keeps the refusal
of a plain group for a backup with an extension's rows, which `--change-application` would not.

**Tests.** `RestoreVersionsTest`, `FaultyExtensionIT.backupAndMoveIdentifyAnExtensionByItsOwnJar`, and the refusals in `ReleasedDataIT`.
