# The repeat of an interrupted `init` did not send the new address

**Found by** an independent tester (a model).

**How it showed.** It exited with 0, and the host listened at its old address after a restart.

**Cause.** `init` compared the inventory with [an unsent placement](repeated-client-add-omits-assignment.md).

**Fix.** `init` begins like every online command, which sends it.

**Cost.** None.

**Test.** `OutdatedDirectoryIT.nextCommandSendsAnUnsentGroupAndAnUnsentAddress`.
