# An interrupted `group add` left a group that no cell had

**Found by** an independent tester (a model).

**How it showed.** The repeat added the next number to the other cell. Backups and revocations then waited for the missing group, and failed.

**Cause.** The command counted the group of [an unsent placement](repeated-client-add-omits-assignment.md).

**Fix.** The next online command sends that placement, once all cells have answered. If another copy of the directory has meanwhile given one of its numbers to
another cell, it is discarded. `backup` takes that path if a group of its directory does not answer.

**Cost.** The interrupted command's groups appear with the next command, so its repeat adds further ones.

**Test.** `OutdatedDirectoryIT.nextCommandSendsAnUnsentGroupAndAnUnsentAddress`, and `GrowthIT` for the conflict.
