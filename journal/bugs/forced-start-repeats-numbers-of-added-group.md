# After a forced start, a group whose addition was withdrawn repeated its numbers

Found by an independent tester (a model), on real hosts.

**Symptom.** The state of hosts 0 to 3 preceded a `group add`, and `cold-start --accept-data-loss` started the cell from them. The added group counted from 1 again, so an old number cleared a new tag, hid a new alarm and cancelled a new command.

**Cause.** Only a group that serves at the forced start's view [stores its time](truncation-reuses-command-numbers.md). The hosts' placement added the group again after that view.

**Fix and cost.** [An added group takes its base from the time of its founding.](restore-repeats-numbers-of-added-group.md)

**Tests.** `FoundingTimeScenarioTest.additionGivesOnlyTheNewGroupABase`, which failed before. The script of this name in `reproductions/operator` failed before, and passes.
With `--paused` it shows [another cause](forced-start-repeats-numbers-of-paused-group.md).
