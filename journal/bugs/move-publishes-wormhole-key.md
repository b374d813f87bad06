# `group move` publishes a wormhole's key before its host has it

**Found** by an independent tester (a model), from reading. Reproduced on a real cell, where the fixed command refused.

**Symptom.** Between `key rotate --host` and the copy of its files, a move sent the new public key to the cell. Clients refused that host, and its next start failed.

**Cause.** A move signs on the directory's placement, and lacked the check that [the other commands have](repeated-client-add-omits-assignment.md).

**Fix.** It makes the same check, unless the cell's placement shows that its group may be paused. One host without its key is within the fault bounds, and a paused group is an outage.

**Cost.** A new move is refused until the files are copied.

**Test.** `OutdatedDirectoryIT.noCommandPublishesAWormholeKeyBeforeItsHostHasIt`.
