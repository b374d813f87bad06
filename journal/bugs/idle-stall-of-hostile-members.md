# The status of an idle group rested on the claims of hostile members, and did not say so

Known from the design in [group-health](../group-health.md). The status now reports that it cannot tell; no program can predict the votes.

**Symptom.** With 2 hostile members and 2 further inactive slots, an idle group was `degraded`, documented as "serving", although the hostile members would
withhold their votes, or `unavailable` although they would vote.

**Why the votes cannot be predicted.** Take two runs in which the 2 members behave correctly until the next client message, and withhold their votes from then on in one
of them only. Every call and frame before that message is equal in both, probe entries included, so any status is equal too.
The same holds for members that claim to be blocked, and ignore probes, until that message. Either case takes 4 faulty slots, one more than a group tolerates.

**Fix.** The alarm `stall_undecided` marks these states: no commit for 2 s, and a quorum that depends on what 2 members claim. A commit, or
the complaints of 3 members, end it.

**Cost.** An idle group with 2 slots down has one more alarm, also if no member is hostile. It was `degraded` already.

**Tests.** `HealthScenarioTest.reportsUndecidedStallOfIdleGroupUntilAMessageDecidesIt` and `reportsUndecidedStallThatTwoHostileMembersClaimUntilAMessageCommits`.
They replace a test that expected `stalled` in the first case, which the argument above rules out.
