# A divergence of 3 against 2 among 5 members raised no alarm

Known from the design in [divergence-and-replay](../divergence-and-replay.md). The status now reports the split, and that it cannot tell the cause.

**Symptom.** While 2 slots were down, an application that split the other members 3 to 2 stopped the group's checkpoints. No alarm named that, and the group
later showed only as `stalled`.

**Why it cannot be `diverged`.** The wormholes receive the same checkpoint votes when the application is correct and the 2 members are hostile. A rule that raises
`diverged` here lets 2 hostile members raise it, and its runbook leads to a replay, which withdraws results that clients have received.

**Fix.** The coordinator records differing votes of which no 4 can match as undecided, which raises `divergence_undecided` with the agreeing slots.
When further members vote, a checkpoint clears it or `diverged` replaces it. It is in the cell log, so every host shows it.

**Cost.** One more command in the cell log for each such event.

**Tests.** `DivergenceScenarioTest.reportsSplitOfFiveMembersAsUndecidedUntilFurtherMembersVote`, and
`ignoresTwoHostileVotesThatPreventCheckpointOfFiveMembers` for the hostile case. The first replaces a test that expected `diverged` at once, which the second forbids.
