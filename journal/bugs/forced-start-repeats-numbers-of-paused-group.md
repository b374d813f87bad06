# After a forced start, a group whose move was paused repeats its numbers

Found by an independent tester (a model), on real hosts: `reproductions/operator/forced-start-repeats-numbers-of-added-group --paused`.

**Symptom.** The surviving hosts' state was from the pause of a move. After `cold-start --accept-data-loss` and a repeat of the move, an old number cleared a new tag, hid a new alarm and cancelled a new command.

**Cause.** `Executor.applyView` [stored the end of an epoch](numbers-repeat-after-truncation.md) only in a serving group. At that view the source is frozen, and the target reserved.

**Fix.** At a truncation or a forced start, a frozen source stores it too. The move carries the rows, since its snapshot must follow the target's epoch. It costs two rows.

**What remained.** If the target alone is truncated to before its adoption while the source still has its copy, the source sees no new epoch, and the repeated adoption replaces the target's rows.
The simulator shows that. A fix needs the shard to keep its last truncation in its checkpoint, which is a new stored field. It was not built.

**Tests.** `FoundingTimeScenarioTest.forcedStartGivesAPausedGroupABase`. Its `truncationOfTheTargetToBeforeTheAdoptionGivesTheGroupABase` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). Each view and each checkpoint of a shard has its last truncation. A moved group records it if it followed the freeze.
