# A restart of all hosts in a move's pause makes clients report a change of history

**Found** by an independent tester (a model), in 2 of 13 moves with a kill at a random time.

**Symptom.** No data was lost, but `watch` ended with a change of history, and messages in flight had an unknown outcome.

**Cause.** Every cold start adds a fork, which clients learned from the frozen source. The target refused an older snapshot only if the cold start had begun an epoch, and a restart without a reboot begins none.
The moved group's forks then lacked the clients' branch.

**Fix.** A member votes for a move's snapshot only if it was taken after the member's own admission. A cold start replaces a majority of the members, so the command exports again.
The rule is at the vote, since no log entry names the forks. What an entry computes is unchanged.

**Cost.** A member that is admitted during the pause does not vote for that snapshot. If 4 are, the pause grows by 3 s.

**Limit.** Replicas on up to 3 hosts can outlive a cold start. If 2 of them and 2 hostile members vote for the old snapshot, the false report remains possible.

**Test.** `MoveRecoveryScenarioTest.keepsHistoryThroughRestartOfAllHostsInThePause`.
