# `client revoke` from an older directory missed added groups

**Found by** an independent tester (a model).

**How it showed.** The command reported success, and the stolen bundle still operated breakers in the added group. `client add` gave a substation a bundle for
the wrong group.

**Cause.** The `client` commands took the groups from the directory's placements.

**Fix.** `Provisioner.connect` fetches the placements for every `client` command, `group add`, `key rotate --authority` and `init`. If a cell with groups is
silent or unknown, a revocation goes to the other groups, and then fails. A substation that has a roster entry depends on its own cell alone. A directory from
before the upgrade to shards takes its first placement from the cell. Since every command now fetches addresses too, `init` refuses an inventory that would undo
another copy's address change.

**Cost.** A placement query to each cell, and whole rosters in place of one entry. A silent cell delays a command by up to 5 s. `init` had signed revocations
with a retired key; it now refuses that directory if a cell answers.

**Test.** `OutdatedDirectoryIT.revocationReachesAddedGroup` and `substationKeepsItsAddedGroup`; `ClientListTest.initKeepsAnAddressThatAnotherCopyHasChanged`.
