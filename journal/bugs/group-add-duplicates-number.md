# `group add` from a directory that precedes a cell reused a group's number

**Found by** an independent tester (a model).

**How it showed.** Two cells served a group 1, with different data.

**Cause.** The command numbered from the cells of its own inventory, and no cell knew of another.

**Fix.** Before a cell other than 0 gets groups, `group add` puts that cell into the [roster markers](../roster-markers.md) of all groups. A directory that
lacks a marked cell is refused, and so is one whose groups have a gap.

**Rejected.** Refusing two placements with one group in `Deployment.open` would keep a deployment that has the duplicate from revoking anything.

**Cost.** `group add` reads one roster, and in a cell other than 0 it needs every group to answer. A deployment of 0.4.0 gets the markers with its next `client
list`.

**Test.** `GrowthIT.growsUnderLoadWithoutNewBundles`, in `assertRefusedWithoutAddedCell`.
