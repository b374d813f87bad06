# A delayed `group add` replaced another administrator's group with an empty one

**Found by** an independent tester (a model).

**How it showed.** One `group add` was suspended after its fetch. Another copy of `fleet` added the same group, moved it and wrote to it. The first command then succeeded, and the write was gone.

**Cause.** The group's number came from the fetch, and the assignment's id from the clock afterwards. A higher id supersedes any assignment, so the cell saw no conflict.

**Fix.** After it has chosen the id, the command asks every cell again, and refuses if one has the group. An assignment that begins after that check has a higher id, and causes the usual conflict.

**Rejected.** A rule that no addition supersedes an assignment changes replicated results, and clients would refuse a group that is added again after a format.
An id without the clock makes two additions equal, and has the same problem after a format.

**Cost.** One more exchange with each cell.

**Limit.** The order of ids relies on the administrators' clocks.

**Tests.** `CellPlacementsTest.delayedAdditionReplacesNoGroup`, and `reproductions/operator/delayed-group-add-replaces-group`.

## Two commands in one cell

**How it showed.** Two commands that both passed the check before either offer arrived printed the same group. One placement supersedes the other, and each command took that for its own commit.

**Fix.** The new group's log decides. Each command writes one roster marker into it, and under the revised rules `PROVISION` returns the entry that it replaces. The command that finds the marker exits with 2, and says how many groups it still lacks.

**Rejected.** Comparing ids cannot tell two commands of the same millisecond apart. A signed roster update is no claim, since a hostile member can have it applied ahead of its request.

**Cost.** One more request and roster entry for each added group. A shard with the rules of 0.4.0 returns no entry, so the fix needs the rollout.

**Tests.** `OutdatedDirectoryIT.onlyOneOfTwoSimultaneousAdditionsReportsTheGroup` suspends both commands before their offers. `OwnershipStateTest.secondClaimOfAGroupReturnsTheFirst`.

## Two commands in two cells

**How it showed.** Found by reading, and reproduced with fake replicas. With different `--cell`, both cells got the group for good, and each later command chose one of them at random. The assignment of a substation had the same race.

**Fix.** Before each offer, the command has every other cell commit an unchanged placement with at least the offer's version. Of two commands, the offer with the lower version is then refused, or the other command finds it. No clock need be right.

**What failed.** That version also replaces the unsent placement of a killed command in another copy of `fleet`, whose administrator's bundle then kept naming the wrong cell. Any other change of the cell did so too. The bundle is now issued again whenever a fetch drops a group.

The first version also did this in an address change that carried a killed command's addition, so that change failed while another cell was down. It now asks no other cell.
From reading, such a change can therefore still race with a third command that gives the same group to another cell. It first sends the addition with its original version if all cells answer.

**Cost.** With several cells, `group add` and the assignment of a substation need every shard of every cell, and make one more checkpoint in each shard of the other cells. Revocations, moves and address changes need no more cells than before.

**Tests.** `AdditionsInTwoCellsTest`.
