# After a forced start, a group whose move was paused repeats its numbers

**Open.** Found by an independent tester (a model), on real hosts: `experiments/finds/operator/forced-start-repeats-numbers-of-added-group --paused`.

**Symptom.** The surviving hosts' state was from the pause of a move. After `cold-start --accept-data-loss` and a repeat of the move, an old number cleared a new tag, hid a new alarm and cancelled a new command.

**Cause.** `Executor.applyView` [stores the end of an epoch](numbers-repeat-after-truncation.md) only in a serving group. At that view the source is frozen, and the target reserved.

**Attempt.** Without the condition `ownership.isServing()`, the frozen source stores it too, and the move carries the rows, since its snapshot must follow the target's epoch. The test below then passes.
That was not landed, since it has not run on a real cell. By reading, it does not cover a truncation of the target alone to before its adoption: the source sees no new epoch, and the adoption replaces the target's rows.

**Test.** `FoundingTimeScenarioTest.forcedStartGivesAPausedGroupABase` is expected to fail.
