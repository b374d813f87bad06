# A delayed `group add` replaced another administrator's group with an empty one

**Found by** an independent tester (a model).

**How it showed.** One `group add` was suspended after its fetch. Another copy of `fleet` added the same group, moved it and wrote to it. The first command then succeeded, and the write was gone.

**Cause.** The group's number came from the fetch, and the assignment's id from the clock afterwards. A higher id supersedes any assignment, so the cell saw no conflict.

**Fix.** After it has chosen the id, the command asks every cell again, and refuses if one has the group. An assignment that begins after that check has a higher id, and causes the usual conflict.

**Rejected.** A rule that no addition supersedes an assignment changes replicated results, and clients would refuse a group that is added again after a format.
An id without the clock makes two additions equal, and has the same problem after a format.

**Cost.** One more exchange with each cell.

**Limit.** The order of ids relies on the administrators' clocks. Two commands that both pass the check before either offer arrives can still print the same group.

**Tests.** `CellPlacementsTest.delayedAdditionReplacesNoGroup`, and `experiments/finds/operator/delayed-group-add-replaces-group`.
