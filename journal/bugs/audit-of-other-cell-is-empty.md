# `audit --group` printed nothing for a group of another cell

Found by an independent tester (a model). Fixed.

**Symptom.** On a host of cell 0, `audit --group 1` printed no event and exited with 0, although that group of cell 1 had been rebuilt.
`rebuild` and `replay` claimed that cell 1 had no coordinator.

**Cause.** The three commands checked the group against the inventory, and not against the hosts in `--dir`.

**Fix.** `OperatorCommand.getLocalCell` refuses such a group and names its cell. `audit --group` reads only that cell's hosts, so it also
fails in a directory from which only another cell has run. No cost.

**Test.** `GridcastCommandTest.refusesGroupOfAnotherCell`, which failed before for all three commands.
