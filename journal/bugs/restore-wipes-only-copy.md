# A restored log ordered the wipe of the only copy

**Found by.** A developer (a model), in the simulator, while fixing [a similar loss](truncation-ignores-other-directory.md).

**How it showed.** A file copy of a running host read `state/replicas`, and its slot was then rebuilt. The newest log was read after the start of that slot's next rebuild.
The restored host wiped the copied directory at its start, and `cold-start --accept-data-loss` gave up what only that had held. If the rebuild was a swap whose
successor had joined, the directory survived, but a successor supplies no peer.

**Cause.** The two directories alternate, so the second rebuild's `wipePending` names the copied one.

**Fix.** `WipeDeferral`: before a boot's first wipe in a slot, an existing directory is [searched first](../restores-and-deleted-state.md#rules-in-detail) while the group has no
running quorum. A `Join` says whether the wipe was deferred, so it stays pending in the log, and the state machine admits no occupant with a pending wipe.

Waiting for a quorum alone would block a group that needs this slot. So a joiner that has synced moves the rebuild to the other endpoint. That trusts its `Synced`
exactly as an admission does, which also erases the other directory.

Renaming the directory to the other endpoint's name would have been smaller, but loses a copy that was taken during a rebuild, when both exist.

**Cost.** After a power failure between a rebuild's launch and its join, that slot starts twice and may copy its state twice. After one during a swap, the successor waits for its
predecessor. A [full disk](full-disk-erases-only-copy.md) does not end the wait.

**Tests.** `MissingBatchScenarioTest.restoreDuringASecondRebuildKeepsTheOnlyCopy` and `restoreDuringASecondSwapKeepsTheOnlyCopy`, and `WipeDeferralTest`.
