# A restored log can order the wipe of the only copy

**Open.** Found by a developer (a model), in the simulator, while fixing [a similar loss](bug-truncation-ignores-other-directory.md).

**How it shows.** A file copy of a running host reads `state/replicas`, and its slot is then rebuilt. The newest log is read after the start of that slot's next rebuild, and before
the new replica has joined. The restored host wipes the copied directory at its start. If no other host has that data, `cold-start --accept-data-loss` gives it up.
The backup itself is intact. By reading, a copied directory that the log assigns to a successor that has joined is searched, but serves no peer.

**Cause.** The two directories alternate, so the second rebuild's `wipePending` names the copied one.

**Not built.** Skipping the wipe while the group has no quorum would let a rebuild end on a directory that an attacker wrote, unless another is ordered. Delaying it would keep the slot's other
directory from a group that needs it after a power failure. Neither was tried.

**Test.** `MissingBatchScenarioTest.restoreDuringASecondRebuildKeepsTheOnlyCopy`, expected to fail.
