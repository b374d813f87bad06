# A delayed `group add` replaced another administrator's group with an empty one

**Found by** an independent tester (a model).

**How it showed.** One `group add` was suspended after its fetch. Another copy of `fleet` added the same group, moved it and wrote to it. The first command then succeeded, and the write was gone.

**Cause.** The group's number came from the fetch, and the assignment's id from the clock afterwards. A higher id supersedes any assignment, so the cell saw no conflict.

**Fix.** After it has chosen the id, the command asks every cell again, and refuses if one has the group. An assignment that begins after that check has a higher id, and causes the usual conflict.

**Rejected.** A rule that no addition supersedes an assignment changes replicated results, and clients would refuse a group that is added again after a format.
An id without the clock makes two additions equal, and has the same problem after a format.

**Cost.** One more exchange with each cell.

**Limit.** The order of ids relies on the administrators' clocks.

**Tests.** `CellPlacementsTest.delayedAdditionReplacesNoGroup`, and `experiments/finds/operator/delayed-group-add-replaces-group`.

## Two commands in one cell

**How it showed.** Two commands that both passed the check before either offer arrived printed the same group. One placement supersedes the other, and each command took that for its own commit.

**Fix.** The new group's log decides. Each command writes one roster marker into it, and under the revised rules `PROVISION` returns the entry that it replaces. The command that finds the marker exits with 2, and says how many groups it still lacks.

**Rejected.** Comparing ids cannot tell two commands of the same millisecond apart. A signed roster update is no claim, since a hostile member can have it applied ahead of its request.

**Cost.** One more request and roster entry for each added group. A shard with the rules of 0.4.0 returns no entry, so the fix needs the rollout.

**Tests.** `OutdatedDirectoryIT.onlyOneOfTwoSimultaneousAdditionsReportsTheGroup` suspends both commands before their offers. `OwnershipStateTest.secondClaimOfAGroupReturnsTheFirst`.

## Two commands in two cells

**Open.** Found by reading. With different `--cell`, both cells get the group for good, and each later command chooses one of them at random. `AdditionsInTwoCellsTest` is expected to fail.

**Built, and not yet merged.** Before each offer, the command has every other cell commit an unchanged placement with at least the offer's version. The offer with the lower version is then refused, or the other command finds it.
That passed this test, `GrowthIT` and `OutdatedDirectoryIT`. The assignment of a substation has the same race.
