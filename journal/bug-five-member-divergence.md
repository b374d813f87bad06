# A divergence of 3 against 2 among 5 members raises no `diverged`

Known from the design in [divergence-and-replay](divergence-and-replay.md). Open; the votes allow no fix.

**Symptom.** While 2 slots are down, an application that splits the other members 3 to 2 stops the group's checkpoints, without the alarm `diverged`.

**Why the votes allow no fix.** The wormholes receive the same checkpoint votes when the application is correct and the 2 members are hostile. A rule that raises
`diverged` here lets 2 hostile members raise it, and its runbook leads to a replay, which withdraws results that clients have received.
`DivergenceScenarioTest.ignoresTwoHostileVotesThatPreventCheckpointOfFiveMembers` forbids that.

**Test.** `DivergenceScenarioTest.reportsDivergenceThatSplitsFiveMembersThreeToTwo`, which is expected to fail.
