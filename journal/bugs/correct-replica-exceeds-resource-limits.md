# A correct replica could exceed the limits at which its host kills it

**Found by.** An independent tester (a model), by reading. Both cases were reproduced on a replica's core, not on a cell.
All members have the same clients and checkpoints, so they would have been killed together.

| limit | how it showed | fix | cost |
| --- | --- | --- | --- |
| 8,192 descriptors | 130 identities with 64 processes each held 8,321 links. Only each identity's links were bounded. | Beyond 6,144 links, a new one displaces the oldest of the identity with the most, unless that has only 3. | Displaced processes dial again and again. |
| 2 GiB + 3 states of disk | A member kept each joiner's checkpoint and up to 4 uncommitted ones, whatever their size. Under scattered writes each is a whole copy. | Above 2.5 states and 512 MiB it releases the oldest pinned checkpoint, and starts no second uncommitted one. | That joiner restarts from a newer checkpoint, and keeps its verified nodes. |

Raising the limits was rejected: at 80 links for each client a hostile replica could take all ephemeral ports, and at 13 copies the disk.
Two checkpoints that start just below the budget [can still exceed the limit](uncommitted-checkpoints-exceed-disk-limit.md).

**Tests.** `DeliveryTest.displacesTheLinksOfTheLargestClientsBelowTheDescriptorLimit` and `releasesAJoinersCheckpointOnlyAboveTheDiskBudget`.
The second adds the 512 MiB to the real size of a small state.
