# `cold-start` exited with 0, and nothing started

**Found by.** An independent tester (a model).

**How it showed.** With 3 disks of one history and 3 of another, the command succeeded, and the cell had no coordinator
25 s later.

**Cause.** The command returned once the wormhole had set a flag that lapses after 5 s.

**Fix.** It waits for a coordinator until the order has lapsed. Otherwise it exits with 2, and prints the disks that
prevent the start.

**Cost.** A failure takes 8 s.

**Test.** `ForeignDiskIT.coldStartFailsIfTwoHistoriesHaveEquallyManyDisks`.
