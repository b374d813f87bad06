# Another administrator's move cancelled `key rotate --host`

**Found by** an independent tester (a model).

**How it showed.** A move from another copy of `fleet` fell between the rotation and the copy of its files. The cell never got the new key, nobody was told, and the host
signed with a key that no client accepted. At its next restart it exited.

**Cause.** Neither placement superseded the other. The host checked its key against the copied file, which it had not accepted, and the next fetch dropped the rotation from `fleet`.

**Fix.** A host takes a signing key only from the placement that it has accepted. It replaces such a copied file with its own, keeps the old key, and logs that.
The next online command in `fleet` applies the key to the cell's placement, and fails once, with the instruction to copy the two files again.

**Rejected.** Publishing the key from `fleet`: it cannot know whether the host has the private one.

**Cost.** The old key stays valid until the second copy. The tester's script expected no second copy, so the one in `reproductions/operator` makes it if the command says so.

**Tests.** `HostPlacementTest.keepsItsKeyAndTheMoveAgainstAnOutdatedRotation`, and `CellPlacementsTest.keepsAnUnpublishedWormholeKeyThroughAnotherDirectorysChange`.
