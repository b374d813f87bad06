# The status of an idle group can rest on the word of hostile members

Known from the design in [group-health](group-health.md). Open; no fix exists.

**Symptom.** With 2 hostile members and 2 further inactive slots, an idle group is `degraded` although the hostile members would withhold their
votes, or `unavailable` although they would vote. The next message corrects the status.

**Why no fix exists.** Take two runs in which the 2 members behave correctly until the next client message, and withhold their votes from then on in one
of them only. Every call and frame before that message is equal in both, probe entries included, so any status is equal too, and wrong in one.
The same holds for members that claim to be blocked, and ignore probes, until that message. Either case takes 4 faulty slots, one more than a group tolerates.

**Test.** `HealthScenarioTest.reportsStallOfIdleGroupWhoseHostileMembersWouldWithholdVotes`, which is expected to fail.
